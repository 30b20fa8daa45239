//! Rasters that go together must have the same pixels, since we never resample. If they do not, the advice on how to warp
//! one must leave holes where it has no data: a plain `gdalwarp` fills those with 0, which is a class or a score.

use seamline_model::InputError;

use super::doubts::UNSET_ALPHA;
use super::view::{Frame, View};
use super::{Header, Raster, SIDE_MAX, lent};

impl Header {
    /// The row and column at which a raster with the same pixels begins, or how its pixels differ.
    pub(super) fn corner_of(&self, other: &Header) -> Result<[i64; 2], String> {
        let [x, _, _, y, _, _] = other.georef.transform.ok_or("it has no georeference")?;
        let pixel = self.georef.pixel_at(x, y).ok_or("that has no georeference")?;
        let corner = pixel.map(|it| it.round().clamp(-(SIDE_MAX as f64), SIDE_MAX as f64) as i64);
        self.georef.moved(corner).differs(&other.georef, other.height, other.width).map_or(Ok(corner), Err)
    }

    /// Says how the grid of another differs, if it does.
    fn differs(&self, other: &Header) -> Option<String> {
        let size = |it: &Header| format!("{} rows and {} columns", it.height, it.width);
        let sizes = (size(self) != size(other)).then(|| format!("it has {}, against {}", size(other), size(self)));
        sizes.or_else(|| self.georef.differs(&other.georef, self.height, self.width))
    }

    /// Programs that must write some transform write one that only counts the pixels.
    fn is_placed(&self) -> bool {
        !matches!(self.georef.transform, None | Some([0.0, 1.0, 0.0, 0.0, 0.0, 1.0 | -1.0]))
    }
}

impl Raster {
    /// Refuses another raster unless its pixels are this one's.
    pub fn check_same_grid(&self, other: &Raster) -> Result<(), InputError> {
        self.header.differs(&other.header).map_or(Ok(()), |why| Err(other.off_grid(&self.header, &self.name(), &why)))
    }

    /// This raster with the extent of a grid, which has this name. It may cover only a part of that, or reach beyond it.
    /// The rest has no data.
    pub fn laid_on(self, grid: &Header, name: &str) -> Result<Raster, InputError> {
        let Some(why) = grid.differs(&self.header) else { return Ok(self) };
        let corner = if grid.is_placed() && self.header.is_placed() { grid.corner_of(&self.header) } else { Err(why) };
        let corner = corner.map_err(|why| self.off_grid(grid, name, &why))?;
        let frame = Frame { size: [grid.height, grid.width], corner: corner.map(|it| it as i32) };
        if frame.covered_by(&self.header).area() == 0 {
            return Err(self
                .place
                .invalid(format!("it lies wholly outside {name}; check that the two belong together")));
        }
        let mut laid = self.viewed(View { frame: Some(frame), ..View::default() });
        laid.header.georef = grid.georef.clone();
        Ok(laid)
    }

    fn off_grid(&self, grid: &Header, name: &str, why: &str) -> InputError {
        InputError::Invalid(format!(
            "{} is on a different grid from {name}: {why}; {}",
            self.place,
            self.how_to_align(grid)
        ))
    }

    fn how_to_align(&self, grid: &Header) -> String {
        let target = match grid.georef.epsg() {
            Some(code) => Some(format!("-t_srs EPSG:{code} ")),
            None => grid.georef.crs_differs(&self.header.georef).is_none().then(String::new),
        };
        let (height, width) = (grid.height as f64, grid.width as f64);
        match grid.georef.transform.zip(target) {
            _ if !grid.is_placed() || !self.header.is_placed() => {
                "give both a georeference, since otherwise they must have the same size".into()
            }
            Some(([left, across, 0.0, top, 0.0, down], crs))
                if across > 0.0 && down < 0.0 && !lent::is_lent(&self.place) =>
            {
                let (right, bottom) = (left + across * width, top + down * height);
                let grid = format!("{crs}-te {left} {bottom} {right} {top} -ts {width} {height}");
                format!("warp it{}", self.how_to_warp(&format!("{grid} {}", self.place.for_gdal())))
            }
            _ => "warp it onto that grid, with no data where it does not reach".into(),
        }
    }

    /// The end of a sentence: how to warp such rasters, with these further arguments, and keep their values and holes.
    pub(super) fn how_to_warp(&self, arguments: &str) -> String {
        let (header, is_masked) = (&self.header, self.view.alpha.is_some());
        if !is_masked && matches!(self.alpha_is_a_mask(), Ok(Some(false))) {
            let command = format!("gdal_translate {UNSET_ALPHA} {} OUT.tif", self.place.for_gdal());
            return format!(", but first keep GDAL from taking the fourth band for a mask, with: {command}");
        }
        // Three bytes and an alpha would again be four bytes.
        let wider = if header.is_byte && header.bands == 3 && !is_masked { " -ot UInt16" } else { "" };
        let unified =
            if header.is_byte && header.has_holes && header.bands > 1 { " -wo UNIFIED_SRC_NODATA=YES" } else { "" };
        // For a COG, the default is cubic, which would make new classes between two codes.
        format!(" with: gdalwarp -r near -of COG -co BIGTIFF=YES{wider}{unified} -dstalpha {arguments} OUT.tif")
    }
}
