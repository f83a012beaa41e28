use super::*;

const RULES: &str = r#"
# TYPE    DATABASE     USER        ADDRESS                  METHOD
local     all          ledgerline                           trust
hostnossl all          all         all                      trust
host      replication  all         all                      trust
host      all          all         10.9.0.0  255.255.0.0    reject    # the guests' network
hostssl   shop, blog   +apps       10.0.0.0/8 \
                                                            scram-sha-256
hostssl   sameuser     all         2001:db8::/32            md5
hostssl   samerole     "all"       192.0.2.1/32             password
hostssl   "a ""b"" #c" ann,bob     all                      cert
hostssl   vault        ann         all                      scram-sha-256 clientcert=verify-ca
"#;

/// `roles` are the user and its groups.
fn verdict(address: &str, roles: &str, database: &str, certified_name: Option<&str>) -> String {
    let groups = Vec::from_iter(roles.split(' ').map(String::from));
    let attempt = Attempt {
        address: address.parse().ok(),
        user: &groups[0],
        database,
        aliases: &[],
        groups: &groups,
        certified_name,
    };
    let verdict = judge(&parse::file(RULES).unwrap(), &attempt);
    let text = verdict.map_or_else(|refusal| format!("{refusal:?}"), |proof| format!("{proof:?}"));
    text.split('(').next().unwrap().to_owned()
}

#[test]
fn the_first_rule_that_matches_decides() {
    for (address, roles, database, certificate, wanted) in [
        ("local", "ledgerline", "shop", None, "Nothing"),
        ("local", "web apps", "shop", None, "NoRule"),
        ("127.0.0.1", "ledgerline", "shop", None, "NoRule"),
        ("10.1.2.3", "web apps", "shop", None, "Password"),
        ("10.1.2.3", "apps", "blog", None, "Password"),
        ("10.1.2.3", "web", "shop", None, "NoRule"),
        ("10.1.2.3", "web apps", "replication", None, "NoRule"),
        ("10.9.2.3", "web apps", "shop", None, "Rejected"),
        ("::ffff:10.9.2.3", "web apps", "shop", None, "Rejected"),
        ("2001:db8::5", "eve", "eve", None, "Password"),
        ("2001:db8::5", "eve", "ann", None, "NoRule"),
        ("192.0.2.1", "all staff", "staff", None, "Password"),
        ("192.0.2.1", "eve staff", "staff", None, "NoRule"),
        ("192.0.2.2", "bob", r#"a "b" #c"#, Some("bob"), "Nothing"),
        ("192.0.2.2", "bob", r#"a "b" #c"#, Some("ann"), "AnothersCertificate"),
        ("192.0.2.2", "bob", r#"a "b" #c"#, None, "NoCertificate"),
        ("192.0.2.2", "ann", "vault", Some("bob"), "Password"),
        ("192.0.2.2", "ann", "vault", None, "NoCertificate"),
    ] {
        assert_eq!(
            verdict(address, roles, database, certificate),
            wanted,
            "{roles} from {address} to {database}"
        );
    }
}

#[test]
fn what_is_not_understood_spoils_the_whole_file() {
    for (rule, reason) in [
        ("host all all 10.0.0.0/8 ldap", "the method \"ldap\""),
        ("local all all peer", "the method \"peer\""),
        ("host all all db.example.com reject", "neither `all` nor"),
        ("host all all 10.0.0.1 reject", "neither `all` nor"),
        ("host all all 10.0.0.0 ffff:: reject", "neither `all` nor"),
        ("host all all 10.0.0.0/8", "the method is missing"),
        ("host all /^test 10.0.0.0/8 reject", "regular expressions"),
        ("host all @banned 10.0.0.0/8 reject", "files of names"),
        ("host all all 10.0.0.0/8,::1/128 reject", "more than one address"),
        ("host all all all cert", "only a rule of the type hostssl"),
        ("hostssl all all all cert map=people", "the option \"map=people\""),
        ("hostssl all all all cert clientcert=verify-ca", "the option"),
        ("host \"all all all reject", "not closed"),
        ("include more.conf", "is missing"),
    ] {
        let complaint = parse::file(&format!("local all all md5\n{rule}")).err().unwrap_or_default();
        assert!(complaint.starts_with("line 2: ") && complaint.contains(reason), "{rule}: {complaint}");
    }
    assert!(parse::file("# nothing yet\n").is_err());
}
