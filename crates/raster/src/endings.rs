//! What the ending of a name says that a file is. The Python package asks here too.

/// Those of the vector files that the Python package reads, or says that GDAL cannot. The usual ones come first.
const OF_VECTORS: [&str; 19] = [
    "geojson", "gpkg", "shp", "fgb", "json", "kml", "csv", "zip", "geojsonl", "geojsons", "kmz", "gml", "gpx", "tab",
    "mif", "gdb", "dxf", "sqlite", "parquet",
];

/// In the order in which they are looked for. A folder of arrays may well keep the pictures that those were made from.
pub(crate) const OF_IMAGES: [&str; 8] = ["npy", "tif", "tiff", "vrt", "zarr", "png", "jpg", "jpeg"];

fn ends_in(name: &str, endings: &[&str]) -> bool {
    let ending = name.trim_end_matches('/').rsplit_once('.').map_or("", |(_, ending)| ending);
    endings.iter().any(|known| known.eq_ignore_ascii_case(ending))
}

/// The names that a vector file with this stem may have, in lower case.
pub(crate) fn vector_names(stem: &str) -> [String; OF_VECTORS.len()] {
    OF_VECTORS.map(|ending| format!("{stem}.{ending}"))
}

/// Whether pins, annotations or an area of interest of this name are a vector file.
pub fn is_vector(name: &str) -> bool {
    ends_in(name, &OF_VECTORS)
}

/// Whether annotations of this name are one image, and not a folder of scenes.
pub fn is_one_image(name: &str) -> bool {
    ends_in(name, &OF_IMAGES) || ends_in(name, &["txt"]) || crate::Format::of(name).is_some()
}
