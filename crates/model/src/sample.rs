//! Samples of an image that find its data wherever that lies.
//!
//! A few windows on a lattice miss a strip along a river, or sites that are far apart. If most of them show nothing,
//! the lattice is made finer, in the end until it covers every pixel. So a sample is empty only if the image is.

use crate::{Image, InputError, Pixels, Rect};

/// The first lattice of a search has up to so many windows along the longer side.
const FIRST_ALONG: usize = 16;
/// A search makes do with fewer windows once their number times that of its lattice's windows is this. Those that are
/// known to be blank count too, since another layout of the same pixels would not know them.
const PATIENCE: usize = 1 << 16;
/// A lattice of more windows is reached only in a frame that is nearly all blank. Such a frame knows its blanks, as it
/// could hardly be stored otherwise, so its search goes on.
const IMPATIENT_WINDOWS_MAX: usize = 1 << 20;
/// So many windows are fetched ahead.
const AHEAD: usize = 16;

/// What a sample looks for.
#[derive(Clone, Copy)]
pub struct Sampler<'a> {
    /// The image.
    pub image: &'a dyn Image,
    /// The part of it that counts.
    pub area: Rect,
    /// The height and width of a window.
    pub side: usize,
    /// The most windows that are wanted.
    pub wanted: usize,
    /// Whether a window with these pixels is of any use.
    pub is_useful: &'a dyn Fn(&Pixels) -> bool,
}

impl Sampler<'_> {
    /// Measures the `first` windows, or if fewer than half of those are useful, the ones that a search finds.
    /// `measure` also says how many of its windows were useful.
    pub fn take<T>(
        self,
        first: &[Rect],
        mut measure: impl FnMut(&[Rect]) -> Result<(usize, T), InputError>,
    ) -> Result<T, InputError> {
        match measure(first)? {
            (useful, measured) if 2 * useful >= first.len() => Ok(measured),
            _ => Ok(measure(&self.search()?)?.1),
        }
    }

    /// Useful windows, spread evenly over all that there are. They depend on nothing but the pixels.
    pub fn search(self) -> Result<Vec<Rect>, InputError> {
        let mut spacing = self.area.height.max(self.area.width).next_power_of_two() / FIRST_ALONG;
        loop {
            // A lattice that fine touches every block of a file anyway.
            if spacing <= 4 * self.side {
                spacing = self.side;
            }
            let found = self.useful_among(self.lattice(spacing))?;
            let windows = self.area.height.div_ceil(spacing).saturating_mul(self.area.width.div_ceil(spacing));
            let is_tired = windows <= IMPATIENT_WINDOWS_MAX && found.len() * windows >= PATIENCE;
            if spacing == self.side || 2 * found.len() >= self.wanted || is_tired {
                let count = found.len().min(self.wanted);
                return Ok((0..count).map(|number| found[number * found.len() / count]).collect());
            }
            spacing /= 2;
        }
    }

    /// The useful ones of some windows.
    fn useful_among(
        self,
        mut windows: impl Iterator<Item = Result<Rect, InputError>>,
    ) -> Result<Vec<Rect>, InputError> {
        let (mut found, mut pixels) = (Vec::new(), Pixels::default());
        loop {
            let next = windows.by_ref().take(AHEAD).collect::<Result<Vec<_>, _>>()?;
            if next.is_empty() {
                return Ok(found);
            }
            next.iter().for_each(|&window| self.image.expect(window));
            for window in next {
                self.image.read(window, &mut pixels)?;
                found.extend((self.is_useful)(&pixels).then_some(window));
            }
        }
    }

    /// A window near the middle of each square of this side, but for those that are known to be blank.
    fn lattice(self, spacing: usize) -> impl Iterator<Item = Result<Rect, InputError>> {
        let mut pending = vec![self.area];
        let mut next = move || {
            while let Some(part) = pending.pop() {
                let halves = halves(part, spacing);
                let looked_at = if halves.is_some() { part } else { middle(part, self.side) };
                match halves {
                    _ if self.image.is_blank(looked_at)? => {}
                    Some([first, second]) => pending.extend([second, first]),
                    None => return Ok(Some(looked_at)),
                }
            }
            Ok(None)
        };
        std::iter::from_fn(move || next().transpose())
    }
}

/// A rectangle cut across its longer side, at a multiple of `spacing`. `None` if neither side is longer than that.
fn halves(rect: Rect, spacing: usize) -> Option<[Rect; 2]> {
    let Rect { top, left, height, width } = rect;
    let cut = height.max(width).div_ceil(spacing) / 2 * spacing;
    (cut > 0).then(|| match height >= width {
        true => [Rect { height: cut, ..rect }, Rect { top: top + cut as u64, height: height - cut, ..rect }],
        false => [Rect { width: cut, ..rect }, Rect { left: left + cut as u64, width: width - cut, ..rect }],
    })
}

/// Of the squares of this side that a rectangle can be cut into, the one with its middle.
fn middle(rect: Rect, side: usize) -> Rect {
    let [down, right] = [rect.height, rect.width].map(|length| length / 2 / side * side);
    let (height, width) = (side.min(rect.height - down), side.min(rect.width - right));
    Rect { top: rect.top + down as u64, left: rect.left + right as u64, height, width }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It has data only in its sites, and may know where those are.
    struct Sites {
        extent: Rect,
        sites: Vec<Rect>,
        knows_them: bool,
    }

    impl Sites {
        fn touch(&self, rect: Rect) -> bool {
            self.sites.iter().any(|site| site.intersection(rect).is_some())
        }

        fn search(&self, area: Rect) -> Vec<Rect> {
            Sampler { image: self, area, side: 8, wanted: 64, is_useful: &|it| it.valid[0] }.search().unwrap()
        }
    }

    impl Image for Sites {
        fn name(&self) -> &str {
            "sites"
        }
        fn extent(&self) -> Rect {
            self.extent
        }
        fn bands(&self) -> usize {
            1
        }
        fn is_blank(&self, rect: Rect) -> Result<bool, InputError> {
            Ok(self.knows_them && !self.touch(rect))
        }
        fn read(&self, rect: Rect, pixels: &mut Pixels) -> Result<(), InputError> {
            assert_eq!(rect.intersection(self.extent), Some(rect));
            pixels.valid = vec![self.touch(rect)];
            Ok(())
        }
    }

    #[test]
    fn a_single_pixel_is_found_wherever_it_lies_but_only_within_the_area() {
        let extent = Rect { top: 0, left: 0, height: 1001, width: 603 };
        let area = Rect { top: 37, left: 5, height: 700, width: 598 };
        for (top, left) in (0..=100).map(|step| (step * 10, 602 - step * 89 % 603)) {
            let site = Rect { top, left, height: 1, width: 1 };
            let [read, known] = [false, true].map(|knows_them| Sites { extent, sites: vec![site], knows_them });
            assert_eq!(read.search(extent).len(), 1);
            assert_eq!(read.search(area).len(), usize::from(site.intersection(area).is_some()));
            assert_eq!(read.search(area), known.search(area));
        }
    }

    #[test]
    fn a_search_finds_the_same_windows_whether_or_not_the_blanks_are_known() {
        let extent = Rect { top: 0, left: 0, height: 1 << 14, width: 1 << 14 };
        for side in [24, 40, 64, 100] {
            let site = |number: u64| Rect { top: 700 * number, left: 1500 + 611 * number, height: side, width: side };
            let sites = |knows_them| Sites { extent, sites: (0..20).map(site).collect(), knows_them };
            assert_eq!(sites(false).search(extent), sites(true).search(extent));
        }
    }

    #[test]
    fn sites_in_a_vast_frame_share_the_sample_by_their_areas() {
        let extent = Rect { top: 0, left: 0, height: 1 << 30, width: 1 << 30 };
        let small = Rect { height: 128, width: 128, ..extent };
        let large = Rect { top: 1_000_000_000, left: 777_777_792, height: 128, width: 384 };
        let found = Sites { extent, sites: vec![small, large], knows_them: true }.search(extent);
        let within = |site: Rect| found.iter().filter(|it| it.intersection(site).is_some()).count();
        assert_eq!([within(small), within(large)], [16, 48]);
    }
}
