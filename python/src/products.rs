//! Polygons and counts of finished maps. Python adds what takes GDAL or PROJ: vector files, and the size of pixels.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use seamline_cli::Login;
use seamline_model::Rect;
use seamline_node::Outliners;
use seamline_products::{
    Amount, ClassField, Count, Error, GeoParquet, Ground, Key, Lattice, Outlining, Pair, Source, StoredMap, Surveyor,
    Table, Work, ZonePolygon, Zones, covered, locate, outline, tally,
};
use seamline_raster::{ClassMap, Raster};

use crate::call::Call;
use crate::raster::Reader;
use crate::{BadInput, raise};

/// A window's first row and column, its height and its width.
type Window = (u64, u64, usize, usize);

/// A polygon's zone, and each of its rings as pairs of float64.
type GivenPolygon = (u32, Vec<Vec<u8>>);

/// A zone and a key, with their pixels and hectares.
type Total = (u32, Key, u64, Option<f64>);

/// One map, or two on one grid, which threads go through piece by piece.
#[pyclass(frozen)]
pub struct Pieces {
    /// Each with whether 255 is a class of it.
    maps: Vec<(Raster, bool)>,
    threads: usize,
    side: usize,
}

/// The square metres of every pixel, or an object that knows those of each. See `_surveyor.py`.
#[derive(FromPyObject)]
enum PixelAreas {
    Even(f64),
    Uneven(Py<PyAny>),
}

/// The pixels' areas, and three of the fields of an [`Outlining`]: the transform, the most vertices and the tolerance.
#[derive(FromPyObject)]
struct Tracing(Option<PixelAreas>, [f64; 6], usize, Option<f64>);

impl Tracing {
    fn of<'a>(&'a self, source: &'a dyn Source, scratch: &'a Path) -> Outlining<'a> {
        let Tracing(ref areas, transform, vertices_max, tolerance) = *self;
        Outlining { source, ground: ground(areas), transform, vertices_max, tolerance, scratch }
    }
}

#[pymethods]
impl Pieces {
    #[new]
    fn new(maps: Vec<(PyRef<'_, Reader>, bool)>, threads: Option<usize>, side: usize) -> PyResult<Pieces> {
        let maps = Vec::from_iter(maps.iter().map(|(reader, flag)| (reader.raster().clone(), *flag)));
        if let [(earlier, _), (later, _)] = &maps[..] {
            let (ours, theirs) = (&earlier.header, &later.header);
            let (height, width) = (ours.height, ours.width);
            let size = || format!("it has {} x {} pixels, against {height} x {width}", theirs.height, theirs.width);
            let other_size = (ours.extent() != theirs.extent()).then(size);
            if let Some(why) = other_size.or_else(|| ours.georef.differs(&theirs.georef, height, width)) {
                let fix = "bring it there first, as with gdalwarp -r near";
                return Err(BadInput::new_err(format!(
                    "{} is not on the grid of {}: {why}; {fix}",
                    later.name(),
                    earlier.name()
                )));
            }
        }
        Ok(Pieces { maps, threads: threads.unwrap_or_else(seamline_node::default_threads), side })
    }

    /// The pixels and hectares of each key in each zone, in order.
    #[pyo3(signature = (areas, zones = None))]
    fn totals(
        &self,
        python: Python<'_>,
        areas: Option<PixelAreas>,
        zones: Option<Vec<GivenPolygon>>,
    ) -> PyResult<Vec<Total>> {
        self.run(python, false, |source, work| {
            let height = source.extent().bottom();
            let zones = zones.map(|zones| Zones::new(zones.into_iter().map(polygon), height, self.side));
            let (ground, mut totals) = (ground(&areas), BTreeMap::<_, Amount>::new());
            tally(source, ground, zones.as_ref(), work, |_, counts| {
                counts
                    .into_iter()
                    .for_each(|count| *totals.entry((count.zone, count.key)).or_default() += count.amount);
                Ok(())
            })?;
            let total =
                |((zone, key), Amount { pixels, measured })| (zone, key, pixels, ground.hectares(pixels, measured));
            Ok(totals.into_iter().map(total).collect())
        })
    }

    /// For each key in each piece, four uint32: the piece's first row and column, the key, and its pixels there.
    fn counts<'py>(&self, python: Python<'py>) -> PyResult<Bound<'py, PyBytes>> {
        let mut rows: Vec<[u32; 4]> = Vec::new();
        self.run(python, false, |source, work| {
            tally(source, Ground::Unknown, None, work, |piece, counts| {
                let row = |count: Count| [piece.top as u32, piece.left as u32, count.key, count.amount.pixels as u32];
                rows.extend(counts.into_iter().map(row));
                Ok(())
            })
        })?;
        Ok(PyBytes::new(python, bytemuck::cast_slice(&rows)))
    }

    /// See [`locate`]. A piece is given by its first row and column.
    fn locate(&self, python: Python<'_>, wanted: Vec<(u64, u64, Key, u64)>) -> PyResult<Vec<[u64; 2]>> {
        self.run(python, false, |source, work| {
            let piece =
                |top, left| Rect { top, left, height: self.side, width: self.side }.intersection(source.extent());
            let pixel = |(top, left, key, rank)| (piece(top, left).expect("it was counted"), key, rank);
            locate(source, &Vec::from_iter(wanted.into_iter().map(pixel)), work)
        })
    }

    /// Gives `take` each table's keys (uint32), pixels (int64), hectares (float64) and shapes (a list of WKB).
    fn outline(&self, python: Python<'_>, tracing: Tracing, scratch: PathBuf, take: Py<PyAny>) -> PyResult<()> {
        let give = |python: Python<'_>, table: Table| {
            let starts = [&0].into_iter().chain(&table.ends);
            let shapes = Vec::from_iter(starts.zip(&table.ends).map(|(&start, &end)| &table.wkb[start..end]));
            let columns: [&[u8]; 3] = [
                bytemuck::cast_slice(&table.keys),
                bytemuck::cast_slice(&table.pixels),
                bytemuck::cast_slice(&table.hectares),
            ];
            take.call1(python, (columns[0], columns[1], columns[2], shapes)).map(drop)
        };
        self.run(python, true, |source, work| {
            outline(tracing.of(source, &scratch), work, &Ok, |table| in_python(|python| give(python, table)))
        })
    }

    /// `output` is as for [`GeoParquet::begin`].
    /// `fields` has the prefix of the columns of each map, and its classes' names. `crs` is PROJJSON. It gives
    /// a warning if the `fleet` has left work to this process.
    fn write_geoparquet(
        &self,
        python: Python<'_>,
        tracing: Tracing,
        output: (PathBuf, bool, usize),
        fields: Vec<(String, BTreeMap<u16, String>)>,
        crs: Option<&str>,
        fleet: Option<&Fleet>,
    ) -> PyResult<Option<String>> {
        let outliners = fleet.and_then(|fleet| fleet.0.lock().unwrap().take());
        let maps = Vec::from_iter(
            self.maps.iter().cloned().map(|(raster, is_255_a_class)| StoredMap { raster, is_255_a_class }),
        );
        assert!(outliners.is_none() || maps.len() == 1, "a cluster outlines one map");
        let crs: serde_json::Value =
            serde_json::from_str(crs.unwrap_or("null")).map_err(|why| BadInput::new_err(why.to_string()))?;
        let shifts = (0..fields.len() as u32).rev().map(|place| 16 * place);
        let fields = Vec::from_iter(fields.into_iter().zip(shifts).map(|((prefix, names), shift)| ClassField {
            prefix,
            shift,
            names,
        }));
        self.run(python, true, |source, work| {
            let Tracing(_, transform, vertices_max, tolerance) = tracing;
            let recipe = (&maps, self.side, transform, vertices_max, tolerance, &fields, &crs);
            let folder = GeoParquet::begin(&output.0, output.1, output.2, &recipe)?;
            let fleet = outliners.as_ref().map(|outliners| (outliners as _, &maps[0]));
            folder.write(tracing.of(source, folder.scratch()), work, (&fields, &crs), fleet)?;
            (work.check)()?;
            folder.publish().map(|()| outliners.as_ref().and_then(Outliners::warning))
        })
    }
}

/// The nodes of a cluster, from when they have been reached until one map has been outlined.
#[pyclass(frozen)]
#[derive(Default)]
pub struct Fleet(Arc<Mutex<Option<Outliners>>>);

#[pymethods]
impl Fleet {
    #[new]
    fn new() -> Fleet {
        Fleet::default()
    }

    fn reach(&self, address: Option<String>, token_file: Option<PathBuf>) -> PyResult<Call> {
        let held = self.0.clone();
        Call::start(move |caller| {
            *held.lock().unwrap() = Some(Login { token_file }.connect(address.as_deref(), caller)?.outliners()?);
            Ok(())
        })
    }
}

impl Pieces {
    /// Opens the maps for `job`, which runs without the interpreter's lock and ends at Ctrl-C.
    fn run<T: Send>(
        &self,
        python: Python<'_>,
        has_only_changes: bool,
        job: impl FnOnce(&dyn Source, Work) -> Result<T, Error> + Send,
    ) -> PyResult<T> {
        let outcome = python.detach(|| {
            let check = || in_python(|python| python.check_signals());
            let work = Work { threads: self.threads, piece_side: self.side, check: &check };
            let open =
                |(raster, is_255_a_class): &(Raster, bool)| ClassMap::open(raster, *is_255_a_class, self.threads);
            match &self.maps[..] {
                [map] => job(&open(map)?, work),
                [earlier, later] => job(&Pair { maps: [open(earlier)?, open(later)?], has_only_changes }, work),
                _ => unreachable!("there are one or two maps"),
            }
        });
        outcome.map_err(|error| match error {
            Error::Input(error) => raise(error),
            Error::Output(error) => raise(error),
            Error::Caller(error) => match error.downcast::<seamline_node::api::Error>() {
                Ok(error) => raise(*error),
                Err(error) => *error.downcast().expect("only a cluster and Python are called"),
            },
        })
    }
}

/// A byte for each pixel of a window, which is 1 if one of the polygons covers its centre.
#[pyfunction]
pub fn covered_pixels(python: Python<'_>, polygons: Vec<GivenPolygon>, window: Window) -> Bound<'_, PyBytes> {
    let (top, left, height, width) = window;
    let flags = python.detach(|| covered(polygons.into_iter().map(polygon), Rect { top, left, height, width }));
    PyBytes::new(python, bytemuck::cast_slice(&flags))
}

fn polygon((zone, rings): GivenPolygon) -> ZonePolygon {
    ZonePolygon { zone, rings: rings.iter().map(|ring| floats(ring).as_chunks().0.to_vec()).collect() }
}

fn in_python<T>(call: impl FnOnce(Python<'_>) -> PyResult<T>) -> Result<T, Error> {
    Python::attach(call).map_err(|error| Error::Caller(error.into()))
}

fn floats(bytes: &[u8]) -> Vec<f64> {
    bytes.as_chunks().0.iter().map(|&float| f64::from_ne_bytes(float)).collect()
}

fn ground(areas: &Option<PixelAreas>) -> Ground<'_> {
    match areas {
        None => Ground::Unknown,
        Some(PixelAreas::Even(area)) => Ground::Even(*area),
        Some(uneven) => Ground::Uneven(uneven),
    }
}

impl PixelAreas {
    fn surveyor<'py>(&self, python: Python<'py>) -> &Bound<'py, PyAny> {
        let PixelAreas::Uneven(surveyor) = self else { unreachable!("even ground is not surveyed") };
        surveyor.bind(python)
    }
}

impl Surveyor for PixelAreas {
    fn lattice(&self, piece: Rect) -> Result<Option<Lattice>, Error> {
        in_python(|python| {
            let found = self.surveyor(python).call_method1("lattice", (piece.top, piece.left))?;
            let found: Option<(Window, [usize; 2], Bound<'_, PyBytes>)> = found.extract()?;
            Ok(found.map(|((top, left, height, width), knots, areas)| Lattice {
                rect: Rect { top, left, height, width },
                knots,
                areas: floats(areas.as_bytes()),
            }))
        })
    }

    fn areas(&self, Rect { top, left, height, width }: Rect, is_wanted: &[bool]) -> Result<Vec<f64>, Error> {
        in_python(|python| {
            let arguments = ((top, left, height, width), PyBytes::new(python, bytemuck::cast_slice(is_wanted)));
            Ok(floats(self.surveyor(python).call_method1("areas", arguments)?.extract()?))
        })
    }
}
