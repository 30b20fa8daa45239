//! From chunks to a piece. A tile reads all of its own chunk; of a neighbour's, the lists of variables and scopes, and
//! then only the rows that concern it.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_model::graph::{Header, Piece, Region, Score, Table, UNLABELED, Variable, top};
use seamline_model::{InputError, TileId};

use super::choose::{Chosen, Selection, choose, sorted};
use super::chunk::{Chunk, Tables};
use super::column::{Column, read_optional};
use crate::graph::Budget;
use crate::graph::fixed::round_up;

/// A piece in the making.
struct Gathering<'a> {
    header: &'a Header,
    budget: Budget,
    piece: Piece,
    /// The numbers of the piece's own variables, and of its ghosts.
    numbers: [Vec<u32>; 2],
    /// Whether the piece owns every chunk.
    is_whole: bool,
}

/// The piece of `tile`, given its chunk among those of its neighbours; or, without a tile, all the chunks as one.
pub fn gather(
    chunks: &[Arc<Chunk>],
    tile: Option<TileId>,
    header: &Header,
    budget: Budget,
) -> Result<Piece, InputError> {
    let is_own = |chunk: &&Arc<Chunk>| tile.is_none_or(|tile| tile.0 == chunk.index);
    let own = sorted(chunks.iter().filter(is_own).flat_map(|chunk| chunk.numbers.iter().copied()));
    let selections = choose(chunks, &own)?;
    let mentioned = selections.iter().flat_map(|it| it.rows.values().flat_map(|chosen| chosen.scope.iter().copied()));
    let ghosts = sorted(mentioned.filter(|number| own.binary_search(number).is_err()));

    let piece = Piece { tile: tile.unwrap_or_default(), own: own.len(), ..Piece::default() };
    let mut gathering = Gathering { header, budget, piece, numbers: [own, ghosts], is_whole: tile.is_none() };
    // Features that a file lacks are zeros, so these need not be in any file.
    let regions: usize = selections.iter().map(|group| group.rows.len()).sum();
    let features = [(gathering.piece.own, header.variable_features), (regions, header.region_features)];
    for (rows, width) in features {
        let what = || format!("the features of {}", chunks[0].file.name());
        gathering.budget.take(rows as u64 * u64::from(width), size_of::<f32>(), what)?;
    }
    gathering.add_variables(chunks)?;
    gathering.add_scores(chunks.iter().filter(is_own))?;
    selections.iter().try_for_each(|group| gathering.add_regions(group))?;
    gathering.link_children(&selections)?;
    Ok(gathering.piece)
}

fn count_of(counts: &Option<Vec<f64>>, at: usize) -> Option<f32> {
    counts.as_ref().map(|counts| counts[at] as f32).filter(|count| !count.is_nan())
}

/// Some rows of features, each of `width`. Those that a file lacks are 0.
fn features(column: &Option<Column>, rows: &[usize], width: u32) -> Result<Vec<f32>, InputError> {
    match column {
        None => Ok(vec![0.0; rows.len() * width as usize]),
        Some(column) if column.width() == width as usize => {
            Ok(column.read(rows)?.iter().map(|&it| it as f32).collect())
        }
        Some(column) => {
            Err(column.array.invalid(format_args!("has {} columns, and others have {width}", column.width())))
        }
    }
}

impl Gathering<'_> {
    fn place(&self, number: u32) -> Option<usize> {
        let [own, ghosts] = &self.numbers;
        own.binary_search(&number).ok().or_else(|| Some(own.len() + ghosts.binary_search(&number).ok()?))
    }

    fn tile_of(&self, chunk: &Chunk) -> TileId {
        TileId(if self.is_whole { 0 } else { chunk.index })
    }

    fn add_variables(&mut self, chunks: &[Arc<Chunk>]) -> Result<(), InputError> {
        let count = self.numbers.iter().map(Vec::len).sum();
        let mut variables = vec![Variable { number: 0, labels: 0, tile: TileId(0), count: None }; count];
        let mut annotations = vec![UNLABELED; count];
        for chunk in chunks {
            let found = chunk.numbers.iter().enumerate().filter_map(|(row, &number)| Some((row, self.place(number)?)));
            let (rows, places): (Vec<usize>, Vec<usize>) = found.unzip();
            let (sizes, counts) = (chunk.sizes(&rows)?, read_optional(&chunk.counts, &rows)?);
            for (at, (&row, &place)) in rows.iter().zip(&places).enumerate() {
                let (number, tile) = (chunk.numbers[row].into(), self.tile_of(chunk));
                variables[place] = Variable { number, labels: sizes[at], tile, count: count_of(&counts, at) };
            }
            let Some(column) = &chunk.annotations else { continue };
            for (at, label) in column.read(&rows)?.into_iter().enumerate().filter(|&(_, label)| label >= 0.0) {
                match label as u32 {
                    label if label < sizes[at] => annotations[places[at]] = label,
                    255 => {}
                    _ => return Err(column.invalid(rows[at], format_args!("is {label}; give a label, or -1 for none"))),
                }
            }
        }
        (self.piece.variables, self.piece.features.annotations) = (variables, annotations);
        Ok(())
    }

    fn add_scores<'a>(&mut self, chunks: impl Iterator<Item = &'a Arc<Chunk>>) -> Result<(), InputError> {
        let mut starts = vec![0];
        self.piece.own_variables().iter().for_each(|it| starts.push(starts[starts.len() - 1] + it.labels as usize));
        let width = self.header.variable_features as usize;
        self.piece.scores = vec![0; starts[self.piece.own]];
        self.piece.features.variables = vec![0.0; self.piece.own * width];
        for chunk in chunks {
            let rows: Vec<usize> = (0..chunk.numbers.len()).collect();
            let scores = chunk.scores.as_ref().map_or(Ok(Vec::new()), |scores| scores.read_padded(&rows))?;
            let (features, room) = (features(&chunk.features, &rows, width as u32)?, scores.len() / rows.len());
            for (row, &number) in chunk.numbers.iter().enumerate() {
                let place = self.place(number).expect("it is an own variable");
                let into = &mut self.piece.scores[starts[place]..starts[place + 1]];
                let given = &scores[row * room..][..into.len().min(room)];
                chunk.scores.iter().try_for_each(|column| column.check(row, given))?;
                into.iter_mut()
                    .zip(given)
                    .for_each(|(into, &score)| *into = round_up(score, self.header.fraction_bits));
                self.piece.features.variables[place * width..][..width]
                    .copy_from_slice(&features[row * width..][..width]);
            }
        }
        self.piece.ceiling = self.piece.own_scores().map(|scores| i128::from(top(scores))).sum();
        Ok(())
    }

    fn add_regions(&mut self, Selection { chunk, group, rows: chosen }: &Selection) -> Result<(), InputError> {
        let rows: Vec<usize> = chosen.keys().copied().collect();
        let local = |&number: &u32| self.place(number).expect("each was listed") as u32;
        let scopes: Vec<Vec<u32>> = chosen.values().map(|chosen| chosen.scope.iter().map(local).collect()).collect();
        // Scores are rounded up, so costs are rounded down.
        let bits = self.header.fraction_bits;
        let costs =
            |column: &Column| Ok::<_, InputError>(column.read(&rows)?.into_iter().map(move |it| -round_up(-it, bits)));
        let tables: Vec<(Table, Score)> = match &group.tables {
            Tables::Potts { cost } => costs(cost)?.map(|cost| (Table::Potts { cost }, 0)).collect(),
            Tables::Robust { cost, cap } => {
                costs(cost)?.zip(costs(cap)?).map(|(cost, cap)| (Table::Robust { cost, cap }, 0)).collect()
            }
            Tables::Dense { tables, index } => self.add_tables(tables, index, &rows, &scopes)?,
        };
        let (counts, owner) = (read_optional(&group.counts, &rows)?, self.tile_of(chunk));
        for (at, (scope, (table, top))) in scopes.into_iter().zip(tables).enumerate() {
            let number = u64::from(chunk.index) << 32 | (group.first + rows[at]) as u64;
            self.piece.regions.push(Region {
                number,
                scope,
                table,
                children: Vec::new(),
                count: count_of(&counts, at),
                owner,
            });
            self.piece.ceiling += if owner == self.piece.tile { top.into() } else { 0 };
        }
        self.piece.features.regions.extend(features(&group.features, &rows, self.header.region_features)?);
        Ok(())
    }

    /// Each region's dense table and its largest entry. Regions share one if they have the same label counts too.
    fn add_tables(
        &mut self,
        tables: &Column,
        index: &Option<Column>,
        rows: &[usize],
        scopes: &[Vec<u32>],
    ) -> Result<Vec<(Table, Score)>, InputError> {
        let index = read_optional(index, rows)?;
        let (mut made, mut chosen) = (BTreeMap::new(), Vec::new());
        let which = |at: usize| index.as_ref().map_or(rows[at] % tables.len(), |index| index[at] as usize);
        let wanted = sorted((0..rows.len()).map(|at| which(at) as u32));
        if let Some(&last) = wanted.last().filter(|&&last| last as usize >= tables.len()) {
            return Err(tables.invalid(last as usize, "is named by a region, but is not there"));
        }
        let values = tables.read_padded(&wanted.iter().map(|&table| table as usize).collect::<Vec<_>>())?;
        for (at, scope) in scopes.iter().enumerate() {
            let sizes: Vec<u64> = scope.iter().map(|&it| self.piece.variables[it as usize].labels.into()).collect();
            let key = (which(at), sizes);
            if !made.contains_key(&key) {
                let values = &values[wanted.partition_point(|&it| (it as usize) < key.0) * tables.width()..];
                let given = tables.corner(key.0, values, &key.1, rows[at])?;
                self.budget.take(given.len() as u64, size_of::<Score>(), || tables.array.blob().name().to_owned())?;
                let entries: Vec<Score> = given.iter().map(|&it| round_up(it, self.header.fraction_bits)).collect();
                let top = top(&entries);
                made.insert(key.clone(), (self.piece.add_table(entries), top));
            }
            chosen.push(made[&key]);
        }
        Ok(chosen)
    }

    /// A child is the first region over the variables that its parent lists.
    fn link_children(&mut self, selections: &[Selection]) -> Result<(), InputError> {
        if selections.iter().all(|it| it.group.children.is_none()) {
            return Ok(());
        }
        let all = || selections.iter().flat_map(|it| it.rows.iter().map(move |(&row, chosen)| (it.group, row, chosen)));
        let mut places = BTreeMap::new();
        for (place, (_, _, chosen)) in (0..).zip(all()) {
            places.entry(sorted(chosen.scope.iter().copied())).or_insert(place);
        }
        for (region, (group, row, Chosen { scope, children })) in self.piece.regions.iter_mut().zip(all()) {
            for child in children {
                let is_part = child.len() < scope.len() && child.iter().all(|number| scope.contains(number));
                region.children.push(*places.get(child).filter(|_| is_part).ok_or_else(|| {
                    let fix = "a child is a region over a proper part of its parent's scope";
                    group
                        .children
                        .as_ref()
                        .expect("it has children")
                        .invalid(row, format_args!("lists {child:?}; {fix}"))
                })?);
            }
        }
        Ok(())
    }
}
