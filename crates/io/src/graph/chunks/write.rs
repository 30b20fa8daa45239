//! Writes any graph as a folder of chunks, one for each tile.

use std::collections::BTreeMap;
use std::path::Path;

use seamline_model::graph::{FORBIDDEN, Graph, Header, Piece, Region, Score, Table, UNLABELED};
use seamline_model::{InputError, TileId};

use super::{MANIFEST, Manifest, VERSION, file_name};
use crate::output::array::{self, Value};
use crate::{OutputError, Staged};

/// Writes `graph` into `folder`, which exists and holds no graph yet. `graph.json` appears last. `progress` is told
/// each chunk's variables.
pub fn export<E>(graph: &dyn Graph, folder: &Path, progress: &dyn Fn(u64)) -> Result<(), E>
where
    E: From<InputError> + From<OutputError>,
{
    let (header, manifest) = (graph.header(), folder.join(MANIFEST));
    let failed = |cause| OutputError::Failed { path: manifest.display().to_string(), cause };
    if crate::access::look(&manifest).map_err(failed)?.is_some() {
        return Err(OutputError::Unusable(format!("{} exists already; name a new folder", manifest.display())).into());
    }
    for tile in 0..header.tiles {
        let piece = graph.read(TileId(tile))?;
        Arrays::of(&piece, header).write(&folder.join(file_name(tile)))?;
        progress(piece.own as u64);
    }
    let file = Staged::create(&manifest, 0)?;
    file.write(|file| Ok(serde_json::to_writer(file, &Manifest { version: VERSION, chunks: header.tiles })?))?;
    Ok(file.finish()?.publish_in_new_folder()?)
}

/// A chunk's arrays.
struct Arrays<'a> {
    piece: &'a Piece,
    header: &'a Header,
    /// The name, the header and the values of each.
    members: Vec<(String, Vec<u8>, Vec<u8>)>,
}

/// Rows of any lengths as one array: its width, and its values.
fn padded<T: Copy>(rows: Vec<Vec<T>>, padding: T) -> (usize, Vec<T>) {
    let width = rows.iter().map(Vec::len).max().unwrap_or(0);
    (width, rows.into_iter().flat_map(|row| row.into_iter().chain(std::iter::repeat(padding)).take(width)).collect())
}

impl<'a> Arrays<'a> {
    fn of(piece: &'a Piece, header: &'a Header) -> Self {
        let mut arrays = Arrays { piece, header, members: Vec::new() };
        arrays.add_variables();
        let mut groups: BTreeMap<String, Vec<usize>> = BTreeMap::new();
        for (place, region) in piece.regions.iter().enumerate().filter(|(_, region)| region.owner == piece.tile) {
            let name = match region.table {
                Table::Potts { .. } => "potts".to_owned(),
                Table::Robust { .. } => "robust".to_owned(),
                Table::Dense(_) => piece.sizes(region).fold("dense".to_owned(), |name, size| format!("{name}_{size}")),
            };
            groups.entry(name).or_default().push(place);
        }
        groups.iter().for_each(|(name, places)| arrays.add_group(name, places));
        arrays
    }

    fn add_variables(&mut self) {
        let (piece, own) = (self.piece, self.piece.own_variables());
        self.add("variables", &[own.len()], own.iter().map(|it| it.number as i64).collect());
        self.add("labels", &[own.len()], own.iter().map(|it| it.labels).collect());
        if piece.scores.iter().any(|&score| score != 0) {
            let (width, scores) = padded(piece.own_scores().map(<[Score]>::to_vec).collect(), 0);
            self.add_scores("scores", &[own.len(), width], scores);
        }
        self.add_counts("counts", own.iter().map(|it| it.count).collect());
        if self.header.variable_features > 0 {
            self.add(
                "features",
                &[own.len(), self.header.variable_features as usize],
                piece.features.variables.clone(),
            );
        }
        if piece.features.annotations.iter().any(|&label| label != UNLABELED) {
            let labels = piece.features.annotations[..own.len()].iter().map(|&label| label as i32);
            self.add("annotations", &[own.len()], labels.collect());
        }
    }

    fn add_group(&mut self, name: &str, places: &[usize]) {
        let (piece, rows, key) = (self.piece, places.len(), |suffix: &str| format!("{name}_{suffix}"));
        let regions = || places.iter().map(|&place| &piece.regions[place]);
        let numbers = |region: &Region| -> Vec<i64> {
            region.scope.iter().map(|&variable| piece.variables[variable as usize].number as i64).collect()
        };
        let (arity, scopes) = padded(regions().map(numbers).collect(), -1);
        self.add(&key("scopes"), &[rows, arity], scopes);
        self.add_tables(name, regions().collect());
        self.add_counts(&key("counts"), regions().map(|region| region.count).collect());
        let width = self.header.region_features as usize;
        if width > 0 {
            let features = places.iter().flat_map(|&place| &piece.features.regions[place * width..][..width]);
            self.add(&key("features"), &[rows, width], features.copied().collect());
        }
        let child =
            |&child: &u32| numbers(&piece.regions[child as usize]).into_iter().chain(std::iter::repeat(-1)).take(arity);
        let (width, children) = padded(regions().map(|it| it.children.iter().flat_map(child).collect()).collect(), -1);
        if width > 0 {
            self.add(&key("children"), &[rows, width / arity, arity], children);
        }
    }

    fn add_tables(&mut self, name: &str, regions: Vec<&Region>) {
        let (mut costs, mut caps, mut index) = (Vec::new(), Vec::new(), Vec::new());
        let (mut places, mut entries) = (BTreeMap::new(), Vec::new());
        for region in &regions {
            match region.table {
                Table::Potts { cost } => costs.push(cost),
                Table::Robust { cost, cap } => {
                    costs.push(cost);
                    caps.push(cap);
                }
                Table::Dense(table) => {
                    let next = places.len() as u32;
                    index.push(*places.entry(table).or_insert_with(|| {
                        entries.extend(&self.piece.tables[table as usize]);
                        next
                    }));
                }
            }
        }
        for (suffix, values) in [("cost", costs), ("cap", caps)].into_iter().filter(|(_, values)| !values.is_empty()) {
            self.add_scores(&format!("{name}_{suffix}"), &[regions.len()], values);
        }
        if !index.is_empty() {
            let sizes = self.piece.sizes(regions[0]).map(|size| size as usize);
            self.add_scores(&format!("{name}_tables"), &[vec![places.len()], sizes.collect()].concat(), entries);
            self.add(&format!("{name}_table"), &[regions.len()], index);
        }
    }

    fn add_counts(&mut self, name: &str, counts: Vec<Option<f32>>) {
        if counts.iter().any(Option::is_some) {
            self.add(name, &[counts.len()], counts.iter().map(|count| count.unwrap_or(f32::NAN)).collect());
        }
    }

    /// As int16 where that is exact, and else as float64, which always is. Huge entries get back their given sizes.
    fn add_scores(&mut self, name: &str, shape: &[usize], scores: Vec<Score>) {
        let (bits, lift) = (self.header.fraction_bits, self.header.rounding.lift);
        let float = |&score: &Score| match score {
            FORBIDDEN => f64::NEG_INFINITY,
            _ => lift.undo_score(score.into(), bits) as f64 / (1u64 << bits) as f64,
        };
        match scores.iter().map(|&score| i16::try_from(score).ok().filter(|_| bits == 0)).collect() {
            Some(narrow) => self.add::<i16>(name, shape, narrow),
            None => self.add(name, shape, scores.iter().map(float).collect()),
        }
    }

    fn add<T: Value>(&mut self, name: &str, shape: &[usize], values: Vec<T>) {
        let header = array::header::<T>(&shape.iter().map(|&length| length as u64).collect::<Vec<_>>());
        self.members.push((name.to_owned(), header, bytemuck::cast_slice(&values).to_vec()));
    }

    fn write(self, path: &Path) -> Result<(), OutputError> {
        let file = Staged::create(path, self.members.iter().map(|(_, _, values)| values.len() as u64).sum())?;
        let members = self.members.iter().map(|(name, header, values)| (&name[..], header.clone(), &values[..]));
        array::archive(file, members)?.publish_in_new_folder()
    }
}
