//! A class tree whose branches have lengths of their own, as it has when some classes are smoothed more than others.
//!
//! Two labels of one group are its *kin* length apart. Any others are joined through the root, by the *stems* of their
//! groups. The rest hangs from the root too, by a stem so short that it is no further from any label than another label is.

use seamline_model::Label;

/// A length, as a part of the greatest penalty.
#[derive(Clone, Copy, Default)]
pub(crate) struct Factor {
    /// In 2^-15.
    pub rough: i16,
    /// An exact weight is a multiple of the greatest penalty, so it is divided by a shift and a modular inverse (Granlund and
    /// Montgomery 1994, section 9). This has that inverse times twice the length.
    pub shift: u32,
    pub doubled: i32,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Grade {
    pub kin: Factor,
    pub stem: Factor,
}

pub(crate) struct Grades {
    /// For each label, the first of its group, and that group's lengths.
    pub eldest: Vec<usize>,
    pub of_labels: Vec<Grade>,
    pub of_rest: Grade,
    pub greatest: u32,
    table: Vec<u32>,
}

/// With a penalty below this part of the greatest, rough weights would have too few bits.
const LEAST_PART: u32 = 32;

impl Grades {
    /// `None` unless the `table` is that of such a tree.
    pub fn recognise(table: Vec<u32>, labels: usize) -> Option<Grades> {
        let at = |a: usize, b: usize| i64::from(table[a * labels + b]);
        let are_kin = |a: usize, b: usize| (0..labels).all(|c| c == a || c == b || at(a, c) == at(b, c));
        let eldest: Vec<usize> = (0..labels).map(|a| (0..a).find(|&b| are_kin(a, b)).unwrap_or(a)).collect();
        let kin = |a: usize| (0..labels).find(|&b| b != a && eldest[b] == eldest[a]).map(|b| at(a, b));
        // Stems are doubled, since the root may lie half-way between two whole numbers.
        let stem = |a: usize| {
            let mut others = (0..labels).filter(|&b| eldest[b] == b && b != eldest[a]);
            let b = others.next()?;
            match (others.next(), kin(a), kin(b)) {
                (Some(c), ..) => Some(at(a, b) + at(a, c) - at(b, c)),
                (_, Some(own), Some(theirs)) if eldest[a] < b => (2 * at(a, b) * own).checked_div(own + theirs),
                (_, Some(own), Some(theirs)) => Some(2 * at(a, b) - (2 * at(a, b) * theirs).checked_div(own + theirs)?),
                (_, own, theirs) => own.or(theirs.map(|theirs| 2 * at(a, b) - theirs)),
            }
        };
        let stems: Vec<i64> = (0..labels).map(stem).collect::<Option<_>>()?;
        let kins: Vec<i64> = (0..labels).map(|a| kin(a).map_or(2 * stems[a], |kin| 2 * kin)).collect();
        let rest = (0..labels).map(|a| kins[a] - stems[a]).min()?;

        let greatest = table.iter().copied().max().filter(|&greatest| greatest > 0)?;
        let fits = |a: usize, b: usize| {
            let doubled = if eldest[a] == eldest[b] { kins[a] } else { stems[a] + stems[b] };
            let is_large = at(a, b) * i64::from(LEAST_PART) >= i64::from(greatest);
            let is_as_its_group = (kins[a], stems[a]) == (kins[eldest[a]], stems[eldest[a]]);
            if a == b {
                at(a, a) == 0 && kins[a] <= 2 * stems[a] && is_as_its_group
            } else {
                2 * at(a, b) == doubled && is_large
            }
        };
        (rest >= 0 && (0..table.len()).all(|pair| fits(pair / labels, pair % labels))).then_some(())?;
        let grade = |kin, stem| Grade { kin: Factor::new(kin, greatest), stem: Factor::new(stem, greatest) };
        let of_labels = kins.iter().zip(&stems).map(|(&kin, &stem)| grade(kin, stem)).collect();
        Some(Grades { eldest, of_labels, of_rest: grade(0, rest), greatest, table })
    }

    #[inline(always)]
    pub fn of(&self, label: Label) -> Grade {
        self.of_labels[usize::from(label)]
    }

    #[inline(always)]
    pub fn penalty(&self, first: Label, second: Label) -> u32 {
        self.table[usize::from(first) * self.eldest.len() + usize::from(second)]
    }

    /// What an edge of this rough weight charges. It is rounded just as in a message, or the search's gap could not close.
    #[inline(always)]
    pub fn rough_charge(&self, weight: u32, first: Label, second: Label) -> u32 {
        let part = |factor: Factor| (weight * factor.rough as u32 + (1 << 14)) >> 15;
        let by_root = || part(self.of(first).stem) + part(self.of(second).stem);
        match self.eldest[usize::from(first)] == self.eldest[usize::from(second)] {
            true if first == second => 0,
            true => by_root().min(part(self.of(first).kin)),
            false => by_root(),
        }
    }
}

impl Factor {
    fn new(doubled: i64, greatest: u32) -> Factor {
        // Only the kin length of a label without kin can be greater.
        let (doubled, shift) = (doubled.min(2 * i64::from(greatest)), greatest.trailing_zeros());
        // Each step of Newton's method doubles the bits that are right, and an odd number starts with three.
        let odd = greatest >> shift;
        let inverse = (0..4).fold(odd, |guess, _| guess.wrapping_mul(2u32.wrapping_sub(odd.wrapping_mul(guess))));
        let rough = doubled * i64::from(i16::MAX) / (2 * i64::from(greatest));
        Factor { rough: rough as i16, shift, doubled: inverse.wrapping_mul(doubled as u32) as i32 }
    }
}
