//! The mistakes that a raster's look gives away, and the way round each.

use std::ops::Range;

use seamline_model::InputError;
use seamline_store::Place;

use crate::BandList;
use crate::read::doubts::Unplaced;
use crate::read::lent::is_lent;
use crate::read::npy::is_npy;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Mistake {
    ProbabilitiesAsLogits,
    LogitsAsProbabilities,
    /// One band of bytes that end at 100.
    Percent,
    /// One band of bytes that end at 1.
    ZerosAndOnes,
    /// One band that has a palette or few bits, and never reaches a half.
    CodesAsProbability,
    /// One band of flat patches that never reaches a half.
    LabelsAsProbability,
    /// One band of bytes that could be any of those, or a rare class.
    NoScale,
    /// One band of places in a palette, taken for an image.
    IndicesAsImage,
    AlphaAsClass,
    BandAsAlpha,
    /// Each of these runs of bands adds up as probabilities do, and all the bands do not.
    OtherBands(Vec<Range<usize>>),
    /// Some pixels have this value in every band.
    UndeclaredNodata(f32),
    /// Its corners hold the logit 0 in every band.
    CollarOfZeros,
    /// The bands lie along this dimension, or if it is `None`, have dates for names.
    SeriesAsClasses(Option<String>),
    ClassesLast,
    StaleValidRange,
    Unplaced {
        why: Unplaced,
        how_to_warp: String,
    },
}

impl Mistake {
    /// The error for the raster at `place`, which shows the bands that have these places in its files.
    pub fn refusal(self, place: &Place, shown: &[usize]) -> InputError {
        let bands = shown.len();
        let listed = |run: Range<usize>| BandList::of(shown[run].to_vec()).expect("a run has bands").to_string();
        let with = |command: &str| match is_lent(place) || is_npy(place) {
            true => String::new(),
            false => format!(" with: {command} {} OUT.tif", place.for_gdal()),
        };
        let translate = |options: &str| with(&format!("gdal_translate -of COG -co BIGTIFF=YES {options}"));
        let (why, fix): (String, String) = match self {
            Mistake::ProbabilitiesAsLogits => (
                "its logits look like probabilities, which would give a wrong map".into(),
                "say --scores probabilities".into(),
            ),
            Mistake::LogitsAsProbabilities => (
                "its values look like logits or an image, since no class is ever unlikely and their sums vary".into(),
                "give logits their scale and offset and say --scores logits, or score an image with --weights".into(),
            ),
            Mistake::Percent => (
                "its bytes look like percent, but one band of bytes is a probability out of 255".into(),
                format!("give it a scale of 0.01{}", translate("-a_scale 0.01")),
            ),
            Mistake::ZerosAndOnes => (
                "it seems to hold only 0 and 1, but one band of bytes is a probability out of 255".into(),
                format!(
                    "make 0.1 and 0.9 of those, which smoothing can overrule,{}",
                    translate("-a_scale 0.8 -a_offset 0.1")
                ),
            ),
            Mistake::IndicesAsImage => (
                "its values are only places in a palette, and would be read instead of its colours".into(),
                format!("expand it to those colours{}", translate("-expand rgb")),
            ),
            Mistake::CodesAsProbability => (
                "it has a palette, named values or fewer than 8 bits, and as a probability out of 255 it never reaches a half".into(),
                "give a network's scores, and not a map of classes".into(),
            ),
            Mistake::LabelsAsProbability => (
                "it looks like a map of classes, and as a probability out of 255 it never reaches a half".into(),
                "give a network's scores, or a band of 0 and 1 for each class with --scores logits".into(),
            ),
            Mistake::BandAsAlpha => (
                "its last band is called alpha and would be a mask, but looks like a class or a feature".into(),
                format!("make a plain band of it{}", translate(&format!("-colorinterp gray{}", ",undefined".repeat(bands)))),
            ),
            Mistake::NoScale => (
                "its one band of bytes stays below 101 as far as it was read, but for any stray pixels, so it may be out \
                 of 100 or out of 255, or hold codes".into(),
                format!("state its scale, 0.01 or else 1/255{}", translate("-a_scale 0.003921568")),
            ),
            Mistake::AlphaAsClass => {
                let classes: String = shown[..bands - 1].iter().map(|place| format!("-b {} ", place + 1)).collect();
                let as_mask = translate(&format!("{classes}-mask {}", shown[bands - 1] + 1));
                (
                    "its last band looks like an alpha band, which as a class would win everywhere".into(),
                    format!("leave that band out by --bands {}, or make a mask of it{as_mask}", listed(0..bands - 1)),
                )
            }
            Mistake::OtherBands(runs) => {
                let runs = Vec::from_iter(runs.into_iter().map(listed));
                let each = if runs.len() > 1 { " each" } else { "" };
                (
                    format!(
                        "its bands {}{each} add up as probabilities do, but all {bands} bands do not, so some are no classes",
                        runs.join(" and ")
                    ),
                    format!("take only the probabilities, with --bands {}", runs[0]),
                )
            }
            Mistake::UndeclaredNodata(value) => (
                format!(
                    "some of its pixels hold only {value:?}, which looks like a nodata value that it does not declare"
                ),
                format!("declare that value{}", translate(&format!("-a_nodata {:?}", f64::from(value)))),
            ),
            Mistake::CollarOfZeros => (
                "its corners hold only logits of 0, which looks like the collar that warping leaves, and would get a class"
                    .into(),
                format!("declare 0 as its nodata value{}", translate("-a_nodata 0")),
            ),
            Mistake::SeriesAsClasses(Some(dimension)) => (
                format!("the steps of its dimension {dimension:?} would be taken for classes"),
                format!("label one step at a time, as with .isel({dimension}=0)"),
            ),
            Mistake::SeriesAsClasses(None) => {
                ("its bands are dates, which would be taken for classes".into(), "label one date at a time".into())
            }
            Mistake::ClassesLast => (
                format!("its axes look like (y, x, classes), but they have no names, so it would have {bands} classes"),
                "name its dimensions y, x and band, or put the classes first, as with numpy.moveaxis(array, -1, 0)"
                    .into(),
            ),
            Mistake::StaleValidRange => (
                "many different values lie outside its valid range, which seems to be that of other units".into(),
                "mend or delete its valid_range, valid_min and valid_max".into(),
            ),
            Mistake::Unplaced { why: Unplaced::ControlPoints, how_to_warp } => (
                "only control points, RPCs or geolocation arrays place it, and a map cannot keep those".into(),
                format!("warp it onto a grid{}", if is_lent(place) { "" } else { &how_to_warp }),
            ),
            Mistake::Unplaced { why: Unplaced::UnevenCoordinates, .. } => (
                "its coordinates are unevenly spaced, so a map of it would have no place".into(),
                "sort them, and reindex it to even steps with NaN in the gaps".into(),
            ),
            Mistake::Unplaced { why: Unplaced::OtherUnits, .. } => (
                "its coordinates are not in the unit of its CRS, so a map of it would have no place".into(),
                "convert them to that unit, and mend their attribute units".into(),
            ),
            Mistake::Unplaced { why: Unplaced::StaleTransform, .. } => (
                "its transform is that of the array which it was cut from, so a map of it would have no place".into(),
                "give the whole array x and y coordinates before you cut it".into(),
            ),
        };
        place.invalid(format!("{why}; if that is meant, give --trust-input, or else {fix}"))
    }
}
