//! The part of a graph that touches one tile. A whole graph is the piece of a tile that owns everything.

use serde::{Deserialize, Serialize};

use super::table::{FORBIDDEN, Score, Table, span, top};
use crate::TileId;

/// The annotation of a variable whose true label is not known.
pub const UNLABELED: u32 = u32::MAX;

/// A variable, as one piece sees it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Variable {
    /// Its number in the whole graph, which is its place in the result.
    pub number: u64,
    /// How many labels it has, at least 1.
    pub labels: u32,
    /// The tile that owns it.
    pub tile: TileId,
    /// The counting number of its entropy, at least 0, if the user gave one.
    pub count: Option<f32>,
}

/// A factor over two or more different variables. Every piece that has it sees the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Region {
    /// Its number in the whole graph. Numbers may have gaps.
    pub number: u64,
    /// Its variables, as places in [`Piece::variables`].
    pub scope: Vec<u32>,
    /// Its scores.
    pub table: Table,
    /// Regions over a proper part of its scope that it must agree with, as places in [`Piece::regions`]. It must agree
    /// with its single variables in any case.
    pub children: Vec<u32>,
    /// The counting number of its entropy, at least 0, if the user gave one.
    pub count: Option<f32>,
    /// The one tile that accounts for it: that of one of its variables, and not a hub's if there is a choice.
    pub owner: TileId,
}

/// What learning reads. Each array is empty if the graph has no such thing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Features {
    /// `[own variables][variable_features]`.
    pub variables: Vec<f32>,
    /// `[regions][region_features]`.
    pub regions: Vec<f32>,
    /// The true label of each variable, ghosts too, or [`UNLABELED`].
    pub annotations: Vec<u32>,
}

/// A tile's variables, every region that holds one of them, and all that those regions refer to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    /// The tile.
    pub tile: TileId,
    /// The tile's own variables, then the *ghosts*: other tiles' variables in its regions. Each part rises in number.
    pub variables: Vec<Variable>,
    /// How many of the variables are the tile's own.
    pub own: usize,
    /// The score of each label of each own variable, end to end. Evidence forbids all labels but one.
    pub scores: Vec<Score>,
    /// The regions with an own variable, and their descendants, rising in number.
    pub regions: Vec<Region>,
    /// The dense tables, each once.
    pub tables: Vec<Vec<Score>>,
    /// The tile's part of the sum of every submitted factor's maximum, from which the gap is measured.
    pub ceiling: i128,
    /// What learning reads.
    pub features: Features,
}

/// How large a piece is, in the terms that a solver's memory and precision depend on. A *link* ties a region to a
/// variable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Own variables.
    pub own: u64,
    /// Other tiles' variables.
    pub ghosts: u64,
    /// The labels of all variables, ghosts too.
    pub labels: u64,
    /// Regions.
    pub regions: u64,
    /// Links.
    pub links: u64,
    /// The labels at all links, and the entries of the child at each tie between a parent and a child.
    pub link_labels: u64,
    /// The links of regions that have a ghost.
    pub cut_links: u64,
    /// As `link_labels`, for the regions that have a ghost.
    pub cut_link_labels: u64,
    /// For each dense region that has a ghost, its entries divided by the fewest labels of any of its variables.
    pub cut_rows: u64,
    /// The entries of the dense tables, a shared one counted once.
    pub entries: u64,
    /// The entries of the largest dense table.
    pub table_max: u64,
    /// The furthest from 0 that an allowed score, entry, cost or cap is.
    pub magnitude: u64,
}

impl Extent {
    /// The larger of each figure.
    pub fn max(self, other: Extent) -> Extent {
        Extent {
            own: self.own.max(other.own),
            ghosts: self.ghosts.max(other.ghosts),
            labels: self.labels.max(other.labels),
            regions: self.regions.max(other.regions),
            links: self.links.max(other.links),
            link_labels: self.link_labels.max(other.link_labels),
            cut_links: self.cut_links.max(other.cut_links),
            cut_link_labels: self.cut_link_labels.max(other.cut_link_labels),
            cut_rows: self.cut_rows.max(other.cut_rows),
            entries: self.entries.max(other.entries),
            table_max: self.table_max.max(other.table_max),
            magnitude: self.magnitude.max(other.magnitude),
        }
    }

    /// The memory that such a piece holds, without features.
    pub fn bytes(self) -> u64 {
        let (variable, region, score) = (size_of::<Variable>(), size_of::<Region>() + 32, size_of::<Score>());
        let counts = [self.own, self.ghosts, self.regions, self.links, self.labels, self.entries];
        let parts = counts.into_iter().zip([variable, variable, region, size_of::<u32>(), score, score]);
        parts.fold(0, |sum, (count, bytes)| count.saturating_mul(bytes as u64).saturating_add(sum))
    }
}

/// How strongly regions act on a piece's own variables. A factor's *span* is the most by which its allowed entries differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Couplings {
    /// The most regions that hold one variable.
    pub degree: u64,
    /// The greatest span of a region.
    pub strongest: u64,
    /// The greatest sum of the spans of a variable's scores and regions. What crosses a seam can be as large as this.
    pub pull: u64,
}

impl Couplings {
    /// The larger of each figure.
    pub fn max(self, other: Couplings) -> Couplings {
        Couplings {
            degree: self.degree.max(other.degree),
            strongest: self.strongest.max(other.strongest),
            pull: self.pull.max(other.pull),
        }
    }
}

/// Building a whole graph.
impl Piece {
    /// Adds a variable with a score for each label, and gives its place.
    pub fn add_variable(&mut self, scores: &[Score]) -> u32 {
        let (number, labels) = (self.own as u64, scores.len() as u32);
        self.variables.push(Variable { number, labels, tile: self.tile, count: None });
        self.scores.extend(scores);
        self.ceiling += i128::from(top(scores));
        self.own += 1;
        number as u32
    }

    /// Adds a dense table, for any number of regions to use.
    pub fn add_table(&mut self, entries: Vec<Score>) -> Table {
        self.tables.push(entries);
        Table::Dense(self.tables.len() as u32 - 1)
    }

    /// Adds a region without children, and gives its place.
    pub fn add_region(&mut self, scope: &[u32], table: Table) -> u32 {
        let (number, scope) = (self.regions.len() as u64, scope.to_vec());
        self.ceiling += i128::from(self.top(table));
        self.regions.push(Region { number, scope, table, children: Vec::new(), count: None, owner: self.tile });
        number as u32
    }
}

impl Piece {
    /// The tile's own variables.
    pub fn own_variables(&self) -> &[Variable] {
        &self.variables[..self.own]
    }

    /// The regions that the tile owns. The others hold one of its variables, and are scored by their own tiles.
    pub fn own_regions(&self) -> impl Iterator<Item = &Region> + Clone {
        self.regions.iter().filter(|region| region.owner == self.tile)
    }

    /// The scores of each own variable.
    pub fn own_scores(&self) -> impl Iterator<Item = &[Score]> {
        let mut rest = &self.scores[..];
        self.own_variables().iter().map(move |variable| rest.split_off(..variable.labels as usize).unwrap_or(&[]))
    }

    /// The label counts of a region's variables.
    pub fn sizes<'a>(&'a self, region: &'a Region) -> impl Iterator<Item = u32> + Clone + 'a {
        region.scope.iter().map(|&variable| self.variables[variable as usize].labels)
    }

    /// Whether a region has another tile's variable.
    pub fn is_cut(&self, region: &Region) -> bool {
        region.scope.iter().any(|&variable| variable as usize >= self.own)
    }

    /// Whether any variable or region has a counting number.
    pub fn has_counts(&self) -> bool {
        self.variables.iter().any(|v| v.count.is_some()) || self.regions.iter().any(|region| region.count.is_some())
    }

    /// A table's largest entry.
    pub fn top(&self, table: Table) -> Score {
        if let Table::Dense(table) = table { top(&self.tables[table as usize]) } else { 0 }
    }

    /// The tiles of the ghosts, in rising order.
    pub fn neighbours(&self) -> Vec<TileId> {
        let mut tiles: Vec<TileId> = self.variables[self.own..].iter().map(|ghost| ghost.tile).collect();
        tiles.sort_unstable();
        tiles.dedup();
        tiles
    }

    /// A region's entry, given a label for each of the piece's variables.
    pub fn entry(&self, region: &Region, labels: &[u32]) -> Score {
        let chosen: Vec<u32> = region.scope.iter().map(|&variable| labels[variable as usize]).collect();
        region.table.entry(&self.tables, self.sizes(region), &chosen)
    }

    /// The score of what the tile owns, given a label for each variable, ghosts too. `None` if it is forbidden.
    pub fn score(&self, labels: &[u32]) -> Option<i128> {
        let singles = self.own_scores().zip(labels).map(|(scores, &label)| scores[label as usize]);
        let owned = self.own_regions();
        let entries = singles.chain(owned.map(|region| self.entry(region, labels)));
        entries.map(|entry| (entry != FORBIDDEN).then_some(i128::from(entry))).sum()
    }

    fn magnitude(&self) -> u64 {
        let costs = self.regions.iter().flat_map(|region| match region.table {
            Table::Dense(_) => [0; 2],
            Table::Potts { cost } => [cost; 2],
            Table::Robust { cost, cap } => [cost, cap],
        });
        let entries = self.scores.iter().chain(self.tables.iter().flatten()).copied();
        entries.filter(|&entry| entry != FORBIDDEN).chain(costs).map(Score::unsigned_abs).max().unwrap_or(0)
    }

    /// The [span](Couplings) of each region.
    pub(super) fn region_spans(&self) -> impl Iterator<Item = Score> {
        let of_tables: Vec<Score> = self.tables.iter().map(|table| span(table)).collect();
        self.regions.iter().map(move |region| match region.table {
            Table::Dense(table) => of_tables[table as usize],
            Table::Potts { cost } => cost,
            Table::Robust { cost, cap } => cap.min(cost.saturating_mul(region.scope.len() as Score)),
        })
    }

    /// The sum of the spans of the factors that the tile owns.
    pub(super) fn sum_of_spans(&self) -> u128 {
        let owned = self.regions.iter().zip(self.region_spans()).filter(|(region, _)| region.owner == self.tile);
        self.own_scores().map(span).chain(owned.map(|(_, span)| span)).map(|span| span as u128).sum()
    }

    /// How strongly its regions act.
    pub fn couplings(&self) -> Couplings {
        let alone = |scores| Couplings { pull: span(scores) as u64, ..Couplings::default() };
        let mut variables: Vec<Couplings> = self.own_scores().map(alone).collect();
        for (region, span) in self.regions.iter().zip(self.region_spans()) {
            for &member in region.scope.iter().filter(|&&member| (member as usize) < self.own) {
                let variable = &mut variables[member as usize];
                variable.degree += 1;
                variable.strongest = variable.strongest.max(span as u64);
                variable.pull = variable.pull.saturating_add(span as u64);
            }
        }
        variables.into_iter().fold(Couplings::default(), Couplings::max)
    }

    /// Its size.
    pub fn extent(&self) -> Extent {
        let mut extent = Extent {
            own: self.own as u64,
            ghosts: (self.variables.len() - self.own) as u64,
            labels: self.variables.iter().map(|variable| u64::from(variable.labels)).sum(),
            regions: self.regions.len() as u64,
            entries: self.tables.iter().map(|table| table.len() as u64).sum(),
            table_max: self.tables.iter().map(|table| table.len() as u64).max().unwrap_or(0),
            magnitude: self.magnitude(),
            ..Extent::default()
        };
        let states = |&child: &u32| self.sizes(&self.regions[child as usize]).map(u64::from).product::<u64>();
        for region in &self.regions {
            let links = region.scope.len() as u64;
            let labels = self.sizes(region).map(u64::from).chain(region.children.iter().map(states)).sum::<u64>();
            extent.links += links;
            extent.link_labels += labels;
            if self.is_cut(region) {
                extent.cut_links += links;
                extent.cut_link_labels += labels;
                if let Table::Dense(table) = region.table {
                    let fewest = self.sizes(region).min().unwrap_or(1);
                    extent.cut_rows += self.tables[table as usize].len() as u64 / u64::from(fewest);
                }
            }
        }
        extent
    }
}
