//! What all tiles of a job share.

use seamline_model::{Grid, Isa, LABELS_MAX, Label};

use crate::grades::Grades;

/// A label's group in the high byte, and the label in the low one.
pub(crate) type Code = i16;

/// The bits of a [`Code`] that kin share.
pub(crate) const GROUP: Code = !0xff;

/// A grid whose edges charge nothing for equal labels, and one *weight* for others. In a class tree they charge two for
/// labels of different groups. In a tree with [`Grades`] they charge a part of one.
pub struct Model {
    pub(crate) labels: usize,
    codes: [Code; LABELS_MAX],
    is_tree: bool,
    pub(crate) grades: Option<Grades>,
    /// The penalty of one weight, above the least.
    pub(crate) step: u32,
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
            grades: None,
            step: 1,
            shift,
            isa,
            planes_max: LABELS_MAX,
            tolerance: 0.001,
        };
        if let Some(table) = grid.penalty() {
            let floor = table.iter().copied().min()?;
            let table: Vec<u32> = table.iter().map(|penalty| penalty - floor).collect();
            if model.take_even_tree(&table).is_none() {
                let grades = Grades::recognise(table, labels)?;
                model.set_groups(&grades.eldest);
                (model.step, model.grades) = (grades.greatest, Some(grades));
            }
        }
        let cap = (u64::from(grid.strength_max()) * u64::from(model.step * model.weights_max())) << shift;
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

    /// From the first label of each one's group.
    fn set_groups(&mut self, eldest: &[usize]) {
        eldest.iter().enumerate().for_each(|(label, eldest)| self.codes[label] = (eldest << 8 | label) as Code);
        self.is_tree = eldest.iter().any(|&eldest| eldest > 0);
    }

    /// Whether its labels are in several groups.
    pub fn is_tree(&self) -> bool {
        self.is_tree
    }

    /// The most weights that an edge charges, which are its *cap*.
    pub(crate) fn weights_max(&self) -> u32 {
        1 + u32::from(self.is_tree && self.grades.is_none())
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

    /// The weights that an edge charges for two labels, unless it has grades.
    #[inline(always)]
    pub(crate) fn distance(&self, first: Label, second: Label) -> u32 {
        u32::from(first != second) + u32::from((self.code(first) ^ self.code(second)) & GROUP != 0)
    }
}
