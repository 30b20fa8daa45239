//! A CRS without an EPSG code, as `proj-wkt` must be given it.
//!
//! That crate passes over parameters that it does not know, and takes some methods for others. So it gets only those
//! that journal/resampling-as-it-is-read.md has found it to read as PROJ does.

/// In lower case, and with only their letters and digits.
const METHODS: [&str; 27] = [
    // In PROJ strings.
    "aea",
    "aeqd",
    "eqearth",
    "laea",
    "lcc",
    "longlat",
    "merc",
    "poly",
    "stere",
    "sterea",
    "tmerc",
    "utm",
    // In WKT.
    "albersequalarea",
    "azimuthalequidistant",
    "doublestereographic",
    "equalearth",
    "lambertazimuthalequalarea",
    "lambertconformalconic",
    "lambertconformalconic1sp",
    "lambertconformalconic2sp",
    "mercator1sp",
    "mercator2sp",
    "mercatorauxiliarysphere",
    "obliquestereographic",
    "polarstereographic",
    "polyconic",
    "transversemercator",
];

/// What GDAL, Esri and WKT 2 write, and what the crate knows.
const SYNONYMS: [(&str, &str); 5] = [
    (r#"["Albers_Conic_Equal_Area""#, r#"["Albers_Equal_Area""#),
    (r#"PROJECTION["Albers""#, r#"PROJECTION["Albers_Equal_Area""#),
    (r#"["Lambert Conic Conformal (2SP)""#, r#"["Lambert_Conformal_Conic_2SP""#),
    (r#"["Easting at false origin""#, r#"["False easting""#),
    (r#"["Northing at false origin""#, r#"["False northing""#),
];

/// The same CRS in the crate's words, or why it cannot be trusted with it.
pub(super) fn respelt(text: &str) -> Result<String, String> {
    let text = SYNONYMS.iter().fold(text.trim().to_owned(), |text, (theirs, ours)| text.replace(theirs, ours));
    let after = |start: &str, end: char| text.split_once(start)?.1.split(end).next();
    let method = after("+proj=", ' ').filter(|_| text.starts_with('+'));
    let method = method.or_else(|| after(r#"PROJECTION[""#, '"')).or_else(|| after(r#"METHOD[""#, '"'));
    let is_trusted = match method.map(|name| name.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "")) {
        _ if text.contains("EXTENSION[") => false,
        Some(name) if name == "lcc" => text.contains("+lat_2="),
        Some(name) => METHODS.contains(&&*name),
        None => text.starts_with("GEOG"),
    };
    let refusal = format!("the projection {:?} is read only by its EPSG code", method.unwrap_or("of this CRS"));
    if is_trusted { Ok(text) } else { Err(refusal) }
}
