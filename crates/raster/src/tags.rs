//! The numbers of the tags that GeoTIFF and GDAL add to TIFF.

pub const PIXEL_SCALE: u16 = 33550;
pub const TIE_POINT: u16 = 33922;
pub const MATRIX: u16 = 34264;
pub const KEY_DIRECTORY: u16 = 34735;
pub const KEY_DOUBLES: u16 = 34736;
pub const KEY_TEXT: u16 = 34737;
pub const GDAL_METADATA: u16 = 42112;
pub const GDAL_NODATA: u16 = 42113;
pub const RPC_COEFFICIENTS: u16 = 50844;
