//! A whole table of penalties, between groups of labels that all other labels see alike.
//!
//! That covers class trees of any depth, classes that are smoothed more than others, and pairs that are *forbidden* to
//! touch. Two labels of one group pay the entry on the diagonal.

use seamline_model::Label;

/// With a penalty below this part of the greatest, rough weights would have too few bits.
const LEAST_PART: u32 = 32;

/// Whether forbidden pairs are told from other penalties. That lets this kernel take `never_beside`, at 1.2 to 2 times the
/// time of a job without it, where the other takes about 30 times. It is off, except in this crate's tests, because small
/// tiles under a strong smoothing, or with pins that break the rule, then got far worse maps. Turn it on once the cases in
/// journal/whole-tables-on-the-fast-kernel.md converge.
const TELLS_FORBIDDEN_PAIRS: bool = cfg!(test);

/// A penalty forbids its pairs if it is so many times any other.
const FORBIDDING_RATIO: u32 = 16;

/// A message takes the square of its palette's groups. Of more groups than this, few are in play only in a [star](Table::is_star).
/// A row of so many also fills a vector, which can then be looked up in all lanes at once.
const GROUPS_MAX: usize = 32;

/// The [rough factor](Factor::rough) of a forbidden pair. Without a sign it is the greatest of all.
pub(crate) const FORBIDDEN: i16 = -1;

/// The greatest penalty above the least, leaving out one that forbids its pairs.
pub fn greatest_ordinary(table: &[u32]) -> u32 {
    greatest_above_least(table, true)
}

/// The same for the kernels of a single date, which may [not tell](TELLS_FORBIDDEN_PAIRS) such a penalty from others.
pub fn greatest_allowed(table: &[u32]) -> u32 {
    greatest_above_least(table, TELLS_FORBIDDEN_PAIRS)
}

fn greatest_above_least(table: &[u32], leaves_out_forbidding: bool) -> u32 {
    let (least, most) = (table.iter().copied().min().unwrap_or(0), table.iter().copied().max().unwrap_or(0));
    let next = table.iter().filter(|&&penalty| penalty < most).max().map_or(0, |next| next - least);
    if leaves_out_forbidding && next > 0 && (most - least) / next >= FORBIDDING_RATIO { next } else { most - least }
}

/// A penalty, as a part of the greatest that is allowed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Factor {
    /// In 2^-15, or [`FORBIDDEN`].
    pub rough: i16,
    /// An exact weight is a multiple of the greatest penalty, so it is divided by a shift and a modular inverse (Granlund and
    /// Montgomery 1994, section 9). This has that inverse times the penalty.
    pub shift: u32,
    pub times: i32,
}

/// What an edge of the weight `w` charges a forbidden pair: `min(w, heaviest) * times`. That is no more than the model
/// charges, and fits in a word.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ban {
    /// In rough units, of which each is 2^`shift` of the job's.
    pub heaviest: i16,
    pub shift: u32,
    pub times: i16,
}

impl Ban {
    /// In rough units.
    #[inline(always)]
    pub fn charge(self, weight: u32) -> u32 {
        weight.min(self.heaviest as u32) * self.times as u32
    }
}

pub(crate) struct Table {
    /// For each label. They are numbered in the order of their first labels.
    pub group_of: Vec<usize>,
    groups: usize,
    /// `[group][group]`.
    penalties: Vec<u32>,
    /// `[group]`: rows of rough factors, each at least a vector long.
    rough: Vec<i16>,
    /// The greatest penalty that is allowed, and how many times that a forbidden pair pays at least, or 0.
    pub greatest: u32,
    pub ban_ratio: u32,
    /// For each label, its *party*: those that pay the same beside every label that is in a forbidden pair.
    pub party_of: Vec<u8>,
    /// The first label of each party.
    pub parties: Vec<Label>,
}

impl Table {
    /// `None` unless the `table`, whose least entry is 0, is a metric apart from forbidden pairs.
    pub fn recognise(table: &[u32], labels: usize) -> Option<Table> {
        let (at, greatest) = (|a: usize, b: usize| table[a * labels + b], greatest_allowed(table));
        let fits = |a: usize, b: usize| match a == b {
            true => at(a, a) == 0,
            false => at(a, b) == at(b, a) && at(a, b).saturating_mul(LEAST_PART) >= greatest,
        };
        (greatest > 0 && (0..table.len()).all(|pair| fits(pair / labels, pair % labels))).then_some(())?;

        let are_kin = |a: usize, b: usize| (0..labels).all(|c| c == a || c == b || at(a, c) == at(b, c));
        let (group_of, eldest) = classify(labels, are_kin);
        let groups = eldest.len();
        let other_in = |group: usize, a: usize| (0..labels).find(|&b| b != a && group_of[b] == group);
        let between = |pair: usize| match (eldest[pair / groups], pair % groups) {
            (a, group) if group != group_of[a] => at(a, eldest[group]),
            (a, group) => other_in(group, a).map_or(0, |b| at(a, b)),
        };
        let penalties: Vec<u32> = (0..groups * groups).map(between).collect();

        let row = |group: usize| &penalties[group * groups..][..groups];
        let ruled: Vec<usize> = (0..groups).filter(|&group| row(group).iter().any(|&it| it > greatest)).collect();
        let are_alike = |a: usize, b: usize| ruled.iter().all(|&g| row(group_of[a])[g] == row(group_of[b])[g]);
        let (party_of, parties) = classify(labels, are_alike);
        let bytes = |numbers: Vec<usize>| numbers.into_iter().map(|number| number as u8).collect();
        let most = table.iter().copied().max()?;
        let mut table = Table {
            group_of,
            groups,
            penalties,
            rough: Vec::new(),
            greatest,
            ban_ratio: if most > greatest { most / greatest } else { 0 },
            party_of: bytes(party_of),
            parties: bytes(parties),
        };
        let rough = |group: usize, other: usize| table.factor(table.between(group, other.min(groups - 1))).rough;
        table.rough = (0..groups * table.stride()).map(|i| rough(i / table.stride(), i % table.stride())).collect();
        ((groups <= GROUPS_MAX || table.is_star()) && table.is_metric()).then_some(table)
    }

    /// The penalty between two groups, unless it forbids them to touch.
    fn allowed(&self, first: usize, second: usize) -> Option<i64> {
        Some(self.between(first, second)).filter(|&penalty| penalty <= self.greatest).map(i64::from)
    }

    fn is_metric(&self) -> bool {
        let is_shortest = |a: usize, b: usize| {
            let detour = |c: usize| i64::from(self.between(a, c)) + i64::from(self.between(c, b));
            self.allowed(a, b).is_none_or(|direct| (0..self.groups).all(|c| direct <= detour(c)))
        };
        (0..self.groups).all(|a| (0..=a).all(|b| is_shortest(a, b)))
    }

    /// Whether each group pays for its own side of a border. The rows of two groups then differ by one constant.
    pub fn is_star(&self) -> bool {
        (1..self.groups).all(|a| {
            let others = (0..self.groups).filter(|&c| c != a && c != a - 1);
            let mut differences = others.filter_map(|c| Some(self.allowed(a, c)? - self.allowed(a - 1, c)?));
            differences.next().is_none_or(|first| differences.all(|difference| difference == first))
        })
    }

    #[inline(always)]
    pub fn groups(&self) -> usize {
        self.groups
    }

    /// The length of a [row](Table::rough_row).
    #[inline(always)]
    pub fn stride(&self) -> usize {
        self.groups.max(GROUPS_MAX)
    }

    /// The rough factors between one group and each.
    #[inline(always)]
    pub fn rough_row(&self, group: usize) -> &[i16] {
        &self.rough[group * self.stride()..][..self.stride()]
    }

    /// The penalty between different labels of two groups.
    #[inline(always)]
    pub fn between(&self, first: usize, second: usize) -> u32 {
        self.penalties[first * self.groups + second]
    }

    #[inline(always)]
    pub fn penalty(&self, first: Label, second: Label) -> u32 {
        let [a, b] = [first, second].map(|label| self.group_of[usize::from(label)]);
        if first == second { 0 } else { self.between(a, b) }
    }

    /// Whether any two of these labels are forbidden to touch.
    pub fn has_clash(&self, labels: &[Label]) -> bool {
        let clashes =
            |(i, &first): (usize, &Label)| labels[..i].iter().any(|&it| self.penalty(first, it) > self.greatest);
        self.ban_ratio > 0 && labels.iter().enumerate().any(clashes)
    }

    pub fn factor(&self, penalty: u32) -> Factor {
        if penalty > self.greatest {
            return Factor { rough: FORBIDDEN, ..Factor::default() };
        }
        // Each step of Newton's method doubles the bits that are right, and an odd number starts with three.
        let shift = self.greatest.trailing_zeros();
        let odd = self.greatest >> shift;
        let inverse = (0..4).fold(odd, |guess, _| guess.wrapping_mul(2u32.wrapping_sub(odd.wrapping_mul(guess))));
        let rough = u64::from(penalty) * i16::MAX as u64 / u64::from(self.greatest);
        Factor { rough: rough as i16, shift, times: inverse.wrapping_mul(penalty) as i32 }
    }

    /// What an edge of this rough weight charges. It is rounded just as in a message, or the search's gap could not close.
    #[inline(always)]
    pub fn rough_charge(&self, weight: u32, ban: Ban, first: Label, second: Label) -> u32 {
        let [a, b] = [first, second].map(|label| self.group_of[usize::from(label)]);
        match self.rough_row(a)[b] {
            _ if first == second => 0,
            FORBIDDEN => ban.charge(weight),
            factor => (weight * factor as u32 + (1 << 14)) >> 15,
        }
    }
}

/// Each label's class under an equivalence, and each class's first label.
fn classify(labels: usize, are_alike: impl Fn(usize, usize) -> bool) -> (Vec<usize>, Vec<usize>) {
    let (mut classes, mut firsts) = (Vec::new(), Vec::new());
    for label in 0..labels {
        let class = firsts.iter().position(|&first| are_alike(label, first)).unwrap_or(firsts.len());
        firsts.extend((class == firsts.len()).then_some(label));
        classes.push(class);
    }
    (classes, firsts)
}
