//! The settings of an expression's author, in place of those of whoever uses it.

use std::rc::Rc;

use catalog::{AuthorSettings, Catalog, Column};
use types::{Attribute, DateOrder, Enumeration, Environment, Result, Styles, TimeZone, Type};

/// All that decides which day and hour a moment or a text is.
pub type Calendar = (TimeZone, DateOrder);

/// [`AuthorSettings`] made ready for use.
#[derive(Clone, Debug)]
pub struct PinnedSettings {
    time_zone: TimeZone,
    styles: Styles,
    time: i64,
}

/// An environment that is the same in every session. It answers no question about the session.
pub struct Pinned<'a, E: ?Sized> {
    pub session: &'a E,
    pub settings: &'a PinnedSettings,
    /// Where users' types and configurations are, if not in the session's catalog.
    pub catalog: Option<&'a Catalog>,
}

impl PinnedSettings {
    pub fn of(author: &AuthorSettings) -> Result<PinnedSettings> {
        Ok(PinnedSettings {
            time_zone: types::calendar::time_zone(&author.time_zone)?,
            styles: Styles { date_order: author.date_order, ..Styles::default() },
            time: author.time,
        })
    }

    pub fn of_session(session: &dyn Environment) -> PinnedSettings {
        PinnedSettings {
            time_zone: session.time_zone(),
            styles: session.styles(),
            time: session.transaction_time(),
        }
    }

    /// Some that agree in nothing. What means the same under each of them does so in every session.
    pub fn far_apart() -> [PinnedSettings; 3] {
        const YEAR_MICROS: i64 = 365 * 86_400 * 1_000_000;
        [("0", DateOrder::MonthFirst, 0), ("14", DateOrder::DayFirst, 1), ("-12", DateOrder::YearFirst, 2)]
            .map(|(hours, date_order, years)| {
                let author =
                    AuthorSettings { time_zone: hours.into(), date_order, time: years * YEAR_MICROS };
                PinnedSettings::of(&author).expect("a number of hours is a time zone")
            })
    }

    /// The same, but at another day and hour.
    pub fn later(&self) -> PinnedSettings {
        const DAY_AND_HOUR_MICROS: i64 = 25 * 3600 * 1_000_000;
        self.at(self.time + 2 * DAY_AND_HOUR_MICROS)
    }

    pub fn at(&self, time: i64) -> PinnedSettings {
        PinnedSettings { time, ..self.clone() }
    }

    /// Whether they print values as the entries of an index have them.
    pub fn prints_by_default(&self) -> bool {
        self.styles == Styles { date_order: self.styles.date_order, ..Styles::default() }
    }

    pub fn calendar(&self) -> Calendar {
        (self.time_zone.clone(), self.styles.date_order)
    }
}

impl<E: Environment + ?Sized> Environment for Pinned<'_, E> {
    fn transaction_time(&self) -> i64 {
        self.settings.time
    }

    fn time_zone(&self) -> TimeZone {
        self.settings.time_zone.clone()
    }

    fn styles(&self) -> Styles {
        self.settings.styles
    }

    fn random(&self) -> u64 {
        self.session.random()
    }

    fn enumeration(&self, ty: Type) -> Option<Rc<Enumeration>> {
        let Some(catalog) = self.catalog else { return self.session.enumeration(ty) };
        let found = catalog.user_type(ty.enumeration_id()?)?;
        Some(Rc::new(Enumeration { name: found.name.clone(), labels: found.labels().to_vec() }))
    }

    fn database_collation(&self) -> Result<types::Collation> {
        self.session.database_collation()
    }

    fn search_configuration(&self, oid: u32) -> Option<types::SearchMapping> {
        self.catalog.map_or_else(|| self.session.search_configuration(oid), |it| it.search_configuration(oid))
    }

    fn check_domain(&self, domain: u32, value: &types::Value) -> types::Result<()> {
        self.session.check_domain(domain, value)
    }

    fn attributes(&self, ty: Type) -> Option<Vec<Attribute>> {
        let Some(catalog) = self.catalog else { return self.session.attributes(ty) };
        let attribute = |it: &Column| Attribute {
            name: it.name.as_str().into(),
            ty: it.ty,
            modifier: it.modifier,
            domain: it.domain,
        };
        Some(catalog.get(ty.composite_id()?)?.fields()?.map(attribute).collect())
    }
}
