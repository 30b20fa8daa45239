//! What all tiles of a job share.

use seamline_model::{Grid, Isa, LABELS_MAX, Label};

use crate::table::{Ban, Table};

/// A label's group in the high byte, and the label in the low one.
pub(crate) type Code = i16;

/// The bits of a [`Code`] that kin share.
pub(crate) const GROUP: Code = !0xff;

/// A grid whose edges charge nothing for equal labels, and one *weight* for others. In a class tree they charge two for
/// labels of different groups. Under a [`Table`] they charge a part of one, unless the pair is forbidden.
pub struct Model {
    pub(crate) labels: usize,
    codes: [Code; LABELS_MAX],
    is_tree: bool,
    pub(crate) table: Option<Table>,
    /// The penalty of one weight, above the least.
    pub(crate) step: u32,
    pub(crate) strength_max: u32,
    /// The job counts in 2^-this of the grid's units.
    pub(crate) shift: u32,
    pub(crate) isa: Isa,
    /// A tile is refused if its pixels need more planes than this on average.
    pub planes_max: usize,
    /// The job's, by which a tile judges its first sweeps.
    pub tolerance: f64,
}

impl Model {
    /// `None` unless the penalty is such. Nine times what an edge can charge, in the job's units, must fit in 31 bits.
    pub fn recognise(grid: &dyn Grid, shift: u32, isa: Isa) -> Option<Model> {
        let labels = grid.shape().labels;
        let codes = std::array::from_fn(|label| label as Code);
        let mut model = Model {
            labels,
            codes,
            is_tree: false,
            table: None,
            step: 1,
            strength_max: grid.strength_max(),
            shift,
            isa,
            planes_max: LABELS_MAX,
            tolerance: 0.001,
        };
        if let Some(table) = grid.penalty() {
            let floor = table.iter().copied().min()?;
            let table: Vec<u32> = table.iter().map(|penalty| penalty - floor).collect();
            if model.take_even_tree(&table).is_none() {
                let table = Table::recognise(&table, labels)?;
                model.set_groups(&table.group_of);
                (model.step, model.table) = (table.greatest, Some(table));
            }
        }
        let most = model.step * model.weights_max() * model.ban_ratio().max(1);
        let cap = (u64::from(grid.strength_max()) * u64::from(most)) << shift;
        (9 * cap < 1 << 31).then_some(model)
    }

    /// `None` unless the table has only one weight and two, as Potts or a plain class tree has.
    fn take_even_tree(&mut self, table: &[u32]) -> Option<()> {
        let (labels, step) = (self.labels, table.iter().copied().filter(|&penalty| penalty > 0).min()?);
        let eldest = |label: usize| (0..=label).find(|&other| table[label * labels + other] <= step);
        self.set_groups(&(0..labels).map(eldest).collect::<Option<Vec<_>>>()?);
        self.step = step;
        let distance = |pair: usize| self.distance((pair / labels) as Label, (pair % labels) as Label);
        (0..table.len()).all(|pair| Some(table[pair]) == step.checked_mul(distance(pair))).then_some(())
    }

    /// From a number for each label's group, which is 0 for the first.
    fn set_groups(&mut self, groups: &[usize]) {
        groups.iter().enumerate().for_each(|(label, group)| self.codes[label] = (group << 8 | label) as Code);
        self.is_tree = groups.iter().any(|&group| group > 0);
    }

    /// Whether its labels are in several groups.
    pub fn is_tree(&self) -> bool {
        self.is_tree
    }

    /// Whether its penalty is a tree of at most two levels, whatever the lengths of its branches.
    pub fn is_shallow_tree(&self) -> bool {
        self.table.as_ref().is_none_or(|table| table.ban_ratio == 0 && table.is_star())
    }

    /// See [`Table::ban_ratio`].
    pub(crate) fn ban_ratio(&self) -> u32 {
        self.table.as_ref().map_or(0, |table| table.ban_ratio)
    }

    /// The most weights that an edge charges a pair that is allowed, which are its *cap*.
    pub(crate) fn weights_max(&self) -> u32 {
        1 + u32::from(self.is_tree && self.table.is_none())
    }

    /// The weight of an edge, in the job's units.
    #[inline(always)]
    pub(crate) fn weight(&self, strength: u32) -> u32 {
        strength.wrapping_mul(self.step << self.shift)
    }

    #[inline(always)]
    pub(crate) fn code(&self, label: Label) -> Code {
        self.codes[usize::from(label)]
    }

    /// That of two labels, above the least.
    #[inline(always)]
    pub(crate) fn penalty(&self, first: Label, second: Label) -> u32 {
        match &self.table {
            Some(table) => table.penalty(first, second),
            None => self.step * self.distance(first, second),
        }
    }

    /// What an edge of this rough weight charges for two labels.
    #[inline(always)]
    pub(crate) fn rough_charge(&self, weight: u32, ban: Ban, first: Label, second: Label) -> u32 {
        match &self.table {
            Some(table) => table.rough_charge(weight, ban, first, second),
            None => weight * self.distance(first, second),
        }
    }

    /// The weights that an edge charges for two labels, unless it has a table.
    #[inline(always)]
    pub(crate) fn distance(&self, first: Label, second: Label) -> u32 {
        u32::from(first != second) + u32::from((self.code(first) ^ self.code(second)) & GROUP != 0)
    }
}
