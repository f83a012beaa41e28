//! Finds the encoded types in the workspace's source.

use crate::{Description, Form};
use anyhow::{Context, Result};
use protocol::format::FORMAT_VERSION;
use quote::{ToTokens, quote};
use std::collections::BTreeSet;
use std::path::Path;
use syn::visit::{self, Visit};
use syn::{Attribute, Field, Fields, Item};

/// Their types make reports, options and temporary files, which no other release decodes by position.
const LEFT_OUT: [&str; 4] = ["verify/", "operate/console/", "operate/ledgerline/", "sql/publisher/"];

impl Description {
    pub fn of_workspace() -> Result<Description> {
        let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize()?;
        let mut forms = Vec::new();
        for path in
            glob::glob(&format!("{}/*/*/src/**/*.rs", glob::Pattern::escape(&crates.to_string_lossy())))?
        {
            let path = path?;
            let file = path.strip_prefix(&crates)?.to_string_lossy();
            if !LEFT_OUT.iter().any(|folder| file.starts_with(folder)) {
                forms.extend(forms_in(&file, &std::fs::read_to_string(&path)?).context(file.to_string())?);
            }
        }
        // An alias counts only if an encoded type of its crate uses it.
        let mut used = BTreeSet::new();
        for form in forms.iter().filter(|form| !form.is_alias()) {
            let words = form.members.iter().flat_map(|member| member.split(|it| !is_in_word(it)));
            used.extend(words.map(|word| form.in_its_crate(word)));
        }
        forms.retain(|form| !form.is_alias() || used.contains(&form.in_its_crate(&form.name)));
        Ok(Description { version: FORMAT_VERSION, forms })
    }
}

impl Form {
    fn is_alias(&self) -> bool {
        self.kind.starts_with("type")
    }

    fn in_its_crate(&self, name: &str) -> String {
        format!("{}{name}", self.file.split("src/").next().unwrap_or_default())
    }
}

pub(crate) fn forms_in(file: &str, source: &str) -> Result<Vec<Form>> {
    let mut finder = Finder { file, forms: Vec::new() };
    finder.visit_file(&syn::parse_file(source)?);
    Ok(finder.forms)
}

struct Finder<'a> {
    file: &'a str,
    forms: Vec<Form>,
}

impl Finder<'_> {
    fn add(&mut self, name: impl ToString, kind: impl ToTokens, members: impl Iterator<Item = String>) {
        let (file, name) = (self.file.to_owned(), name.to_string());
        self.forms.push(Form { file, name, kind: text(kind), members: members.collect() });
    }
}

impl Visit<'_> for Finder<'_> {
    fn visit_item(&mut self, item: &Item) {
        match item {
            Item::Mod(module) if module.attrs.iter().any(|it| text(it) == "#[cfg(test)]") => {}
            Item::Struct(syn::ItemStruct { attrs, ident, generics, fields, .. }) if is_encoded(attrs) => {
                let attributes = of_serde(attrs);
                self.add(ident, quote!(struct #generics #attributes), encoded_fields(fields));
            }
            Item::Enum(syn::ItemEnum { attrs, ident, generics, variants, .. }) if is_encoded(attrs) => {
                let attributes = of_serde(attrs);
                self.add(ident, quote!(enum #generics #attributes), variants.iter().map(variant));
            }
            Item::Type(syn::ItemType { ident, generics, ty, .. }) => {
                self.add(ident, quote!(type #generics), [text(ty)].into_iter())
            }
            // The two macros that declare encoded types.
            Item::Macro(syn::ItemMacro { mac, .. }) if mac.path.is_ident("messages") => {
                let variants = &mac.tokens;
                self.visit_item(&syn::parse_quote!(#[derive(Serialize)] enum Message { #variants }))
            }
            Item::Macro(syn::ItemMacro { mac, .. }) if mac.path.is_ident("number") => {
                let number = mac.parse_body_with(number).expect("`number!` takes `Name(integer), prefix`");
                self.add(&number.ident, quote!(struct), encoded_fields(&number.fields));
            }
            _ => visit::visit_item(self, item),
        }
    }
}

fn number(input: syn::parse::ParseStream) -> syn::Result<syn::Variant> {
    let declaration = input.parse()?;
    input.parse::<Option<syn::Token![,]>>()?;
    input.parse::<Option<syn::LitStr>>()?;
    Ok(declaration)
}

fn is_encoded(attributes: &[Attribute]) -> bool {
    let mut derives = attributes.iter().filter(|it| it.path().is_ident("derive")).map(text);
    derives.any(|list| list.contains("Serialize") || list.contains("Deserialize"))
}

fn of_serde(attributes: &[Attribute]) -> impl ToTokens {
    let attributes = attributes.iter().filter(|it| it.path().is_ident("serde"));
    quote!(#(#attributes)*)
}

fn encoded_fields(fields: &Fields) -> impl Iterator<Item = String> {
    let describe = |Field { attrs, ident, colon_token, ty, .. }: &Field| {
        let attributes = of_serde(attrs);
        text(quote!(#attributes #ident #colon_token #ty))
    };
    fields.iter().map(describe).filter(|field| !field.starts_with("#[serde(skip)]"))
}

fn variant(syn::Variant { attrs, ident, fields, .. }: &syn::Variant) -> String {
    let (attributes, list) = (text(of_serde(attrs)), Vec::from_iter(encoded_fields(fields)).join(", "));
    match fields {
        Fields::Unit => format!("{attributes}{ident}"),
        _ => format!("{attributes}{ident}({list})"),
    }
}

fn is_in_word(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

/// Without the modules in paths and without spaces, so that neither imports nor formatting count.
fn text(tokens: impl ToTokens) -> String {
    let spelled = tokens.to_token_stream().to_string().replace(' ', "");
    let mut pieces = Vec::from_iter(spelled.split("::"));
    let last = pieces.pop();
    pieces.into_iter().map(|piece| piece.trim_end_matches(is_in_word)).chain(last).collect()
}
