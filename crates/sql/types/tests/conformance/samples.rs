//! Ordinary and awkward inputs for each type.

use types::Type;

/// Separated by `¦`. Some are not valid, on purpose.
fn listed(ty: Type) -> &'static str {
    match ty {
        Type::BOOL => "t¦false¦ YES ¦o",
        Type::INT2 => "0¦1¦-1¦7¦32767¦-32768¦32768",
        Type::INT4 => "0¦1¦2¦3¦-1¦-2¦12¦ +30 ¦2024¦-257¦2147483647¦-2147483648¦1.0¦",
        Type::INT8 => "0¦1¦-1¦5¦4294967296¦9223372036854775807¦-9223372036854775808¦9223372036854775808",
        Type::OID | Type::XID | Type::XID8 => "0¦16384¦4294967295",
        Type::NUMERIC => {
            "0¦0.00¦1¦1.00¦-1¦2¦2.5¦-2.5¦0.5¦10¦0.001¦1.05¦99999.999¦-1234567.891¦1e20¦1e-20¦.3¦9223372036854775808¦\
             123456789012345678901234567890123456789012.5¦NaN¦Infinity¦-inf¦1e¦--1"
        }
        Type::FLOAT4 => "0¦-0¦1¦-2.5¦0.1¦100000¦1e6¦16777217¦3e38¦1e-40¦NaN¦Infinity¦1e39",
        Type::FLOAT8 => {
            "0¦-0¦1¦-1¦2.5¦3.5¦0.1¦59.9¦1e-4¦1e-5¦1e15¦123456789.125¦1e308¦5e-324¦NaN¦Infinity¦-Infinity¦1e-400¦x"
        }
        Type::TEXT | Type::VARCHAR => {
            "¦a¦b¦,¦ a,b,,c ¦Hello wORLD¦größe ü¦abcabc¦1¦it's \\ \"x\"¦%b_¦a\\¦(a|ab)(c)?¦\\w+¦^.*?b¦a*?\\w*¦[^a-b]¦x*¦(¦g¦i¦\\1-\\&¦\
             %s and %L¦hex¦base64¦escape¦6869¦user¦year¦month¦Week¦day¦hour¦second¦milliseconds¦epoch¦dow¦doy¦isoyear¦quarter¦\
             decade¦century¦timezone¦America/New_York¦UTC¦PST¦+02¦YYYY-MM-DD HH24:MI:SS.US¦FMDay, DDth Mon YY hh12 am TZ¦\
             MONTH DY IW Q \"of\" OF¦YYYY-MM-DD¦2024-02-29 13:14:15.5¦999,990.00¦FM$999.99¦0000"
        }
        Type::BPCHAR => "¦a¦a  ¦ü b ",
        Type::NAME => "a¦UTF8¦aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaüa",
        Type::CHAR => "¦r¦view",
        Type::BYTEA => "¦\\x00¦\\x0001ff¦a\\\\b\\001¦\\x1¦\\9",
        Type::INET => {
            "10.1.2.3¦10.1.2.3/8¦10.0.0.0/9¦10.128.0.0/9¦0.0.0.0/0¦::1¦2001:DB8:0:0::1/32¦::ffff:1.2.3.4¦1.2.3.4/33"
        }
        Type::CIDR => "10¦10.1.2.3¦10.0.0.0/9¦192.168¦224¦0.0.0.0/0¦::1¦2001:DB8::/32¦10.1.2.3/8",
        Type::INT4RANGE => {
            "empty¦[1,3)¦[3,12]¦(1,2)¦(,2]¦ (0,) ¦[,]¦[\"-1\",\\0]¦[2,2]¦[2,1]¦[1,2147483647]¦[1,2¦[1,2,3]¦[a,b]"
        }
        Type::NUMRANGE => "EMPTY¦[1,2.5)¦[2.5,10]¦(1,2.5]¦(2.5,)¦(,1)¦[1,1]¦[1,1)¦[-inf,NaN]¦[0.5,2)",
        Type::DATERANGE => "empty¦[2021-01-03,2024-02-29]¦(-infinity,infinity]¦[0044-03-15 BC,2000-01-01)",
        Type::TSTZRANGE => "[2021-11-07 01:30,2024-02-29 13:14:15.5]¦(,2023-01-31)¦[2023-01-31,infinity)",
        Type::INT4MULTIRANGE => {
            "{}¦{[1,3)}¦{[3,4), [0,1], empty}¦{(,0),[2,3),[12,)}¦{[1,2],[2,30]}¦{(,)}¦{[-2,1)}¦{[1,2),}¦[1,2)"
        }
        Type::NUMMULTIRANGE => "{}¦{[1,2),(2,10]}¦{(,0.5],(0.5,1)}¦{[2,2]}¦{(10,)}",
        Type::PG_LSN => "0/0¦16/b374D848¦FFFFFFFF/FFFFFFFF¦1¦0/123456789¦+1/0",
        Type::TSVECTOR => "¦a¦b:2A,1 a:3 'c d'¦a:1 b:2¦a:0",
        Type::TSQUERY => "¦a¦a:*B | !c¦a <-> b¦a b",
        Type::UUID => "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11¦{A0EEBC999C0B4EF8BB6D6BB9BD380A12}¦a0eebc99",
        Type::DATE => {
            "2024-02-29¦2023-01-31¦2021-01-03¦2000-01-01¦19991231¦Jan 8, 1999¦8 March 99¦1/8/1999¦0044-03-15 BC¦2020-01-01 +00¦\
             5874897-12-31¦4714-11-24 BC¦infinity¦-infinity¦epoch¦2023-02-29¦2020-13-01¦2020-01¦soon"
        }
        Type::TIME => "00:00¦04:05:06.789¦23:59:59.999999¦24:00:00¦4:05 PM¦12:00 am¦10:00:00+02¦25:00¦noon",
        Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            "2024-02-29 13:14:15.5¦2023-01-31¦2021-03-14 02:30¦2021-11-07 01:30¦2021-03-13T12:00:00Z¦1969-12-31 23:59:59.9999995¦\
             2020-06-01 10:00+05:30¦2020-06-01 10:00:00-0800¦2020-06-01 10:00 Europe/Oslo¦Wed Dec 17 07:37:16 1997 PST¦\
             1800-01-01¦0044-03-15 12:00 BC¦294276-12-30 23:59:59¦infinity¦-infinity¦2020-01-01 25:00¦2020-01-01 10:00+20¦soon"
        }
        Type::INTERVAL => {
            "0¦1 day¦24 hours¦1 mon¦-1 month 3 days¦1 year 2 mons 3 days 04:05:06.7¦-1 day +02:00¦1.5 weeks¦2.5 years¦1.1 months¦\
             90 min¦-00:00:01.5¦P1Y2M3DT4H5M6S¦1-2 3 4:05¦@ 3 days ago¦100000 years¦45 days 50 hours¦1h30m¦1 day 1 day¦3000000000 days¦x"
        }
        Type::JSON | Type::JSONB => {
            r#"null¦true¦1.50¦"a"¦[]¦{}¦[1, "a", null, [2]]¦[1]¦{"a":  {"b" : [1, 2]}, "b": null}¦{"bb":1,"a":2,"a":"\u00fc\n"}¦{"a": {}}¦-1e3¦01¦[1,]¦{a:1}¦1 2¦"#
        }
        _ => match ty.element() {
            Some(Type::INT4) => "{}¦{1}¦{1,2,3}¦{ 3 , NULL,1}¦{{1,2},{3,4}}¦{{1},{2,3}}¦{1,}¦{1",
            Some(Type::TEXT) => r#"{}¦{a}¦{a,b}¦{a,b,0}¦{3,0}¦{-1}¦{"x y","","NULL",null,"q\"\\"}"#,
            Some(Type::NUMERIC) => "{1.50,NaN,1e40}¦{1.5}",
            _ => "",
        },
    }
}

pub fn inputs(ty: Type) -> Vec<&'static str> {
    if listed(ty).is_empty() { Vec::new() } else { listed(ty).split('¦').collect() }
}

/// The types that have samples.
pub fn types() -> Vec<Type> {
    let all = Type::BUILTIN.iter().flat_map(|&ty| [Some(ty), ty.array()]).flatten();
    all.filter(|&ty| !inputs(ty).is_empty()).collect()
}
