//! An update's reports are those of a labeling of the whole map. But it does not end while the tiles that have woken miss
//! the tolerance among themselves and still gain, so an edit cannot hide in the gap of a huge map.
//!
//! Calls wake a flat area tile by tile, which can leave it with the wrong label. If that endangers the whole map's
//! proof, the job *restarts* once, with all the flat tiles within reach, which are then solved together on cells.
//!
//! Held seams can also keep a few tiles from a proof that more would find. So rather than stall, the job restarts a last
//! time with all the tiles within reach.

use seamline_model::controller::{Assessment, Policy, Standing, Sum};
use seamline_model::report::{self, Digest, Status};
use seamline_model::{Rect, Round, TileId};
use serde::{Deserialize, Serialize};

use super::parent::hull;
use super::{Dormant, Origin};
use crate::directive::Directive;
use crate::policy::{self, LabelPolicy, PartialSums, Report, TileGap};
use crate::proof::{BOUND_BITS, Terms};

/// The last event lists at most so many tiles.
pub const LISTED_MAX: usize = 1024;

/// Once the whole map is within the tolerance, the woken tiles' own gap must fall by a fifth in so many rounds.
const PATIENCE: Round = 8;

/// An update that is short should leave this part of the gap that its parent had to spare.
const SLACK_KEPT: f64 = 0.75;

/// The sums of some tiles for one round.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UpdateSums {
    /// Of the tiles that have woken.
    pub(super) labeling: PartialSums,
    /// What must be added to those and the parent's, to give the whole map's.
    pub(super) change: Terms,
    /// The gap and the energy that the woken tiles answer for.
    pub(super) local: [i128; 2],
    /// Whether a dormant one is about to wake.
    pub(super) is_called: bool,
    /// Whether a dormant one is in debt, as some are if the parent's proof is short although it did not stall.
    pub(super) has_debtors: bool,
    /// Whether one that has woken has a flat area.
    pub(super) is_flat: bool,
    pub(super) changed_tiles: u64,
    pub(super) woken_tiles: u64,
    /// The first of them, and the least rectangle that holds them all.
    pub(super) woken: Vec<TileId>,
    pub(super) extent: Option<Rect>,
    pub(super) relabeled: u64,
}

/// One tile's partial sums, with something more in their digest if they stand in for the parent's.
pub fn add_to_digest(sums: &[u8], more: Digest) -> bytes::Bytes {
    seamline_model::codec::amended(sums, |sums: &mut UpdateSums| {
        if sums.woken_tiles > 0 {
            sums.labeling.digest = sums.labeling.digest.merge(more);
        }
    })
}

/// A gap of this ratio.
fn tile_gap(ratio: f32, tile: TileId) -> TileGap {
    const BOUND: i64 = 1 << 30;
    if ratio > 0.0 {
        TileGap { tile, local_gap: (ratio * BOUND as f32) as i64, bound: BOUND }
    } else {
        TileGap::default()
    }
}

impl UpdateSums {
    pub(super) fn of_dormant(tile: TileId, dormant: Dormant, is_called: bool) -> UpdateSums {
        let labeling =
            PartialSums { worst: tile_gap(dormant.gap, tile), steps: dormant.is_in_debt.into(), ..Default::default() };
        UpdateSums { labeling, is_called, has_debtors: dormant.is_in_debt, ..UpdateSums::default() }
    }
}

impl Sum for UpdateSums {
    fn merge(self, other: UpdateSums) -> UpdateSums {
        let mut woken = [self.woken, other.woken].concat();
        woken.sort();
        woken.truncate(LISTED_MAX);
        UpdateSums {
            labeling: self.labeling.merge(other.labeling),
            change: self.change + other.change,
            local: [0, 1].map(|i| self.local[i] + other.local[i]),
            is_called: self.is_called || other.is_called,
            has_debtors: self.has_debtors || other.has_debtors,
            is_flat: self.is_flat || other.is_flat,
            changed_tiles: self.changed_tiles + other.changed_tiles,
            woken_tiles: self.woken_tiles + other.woken_tiles,
            woken,
            extent: self.extent.into_iter().chain(other.extent).reduce(hull),
            relabeled: self.relabeled + other.relabeled,
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    labeling: policy::State,
    /// In the best labeling.
    relabeled: u64,
    /// The woken tiles' gap when it last fell, or when a lift was last owed, and that round.
    mark: (i128, Round),
    /// Whether the whole map misses the tolerance.
    is_open: bool,
    best_round: Round,
    /// See [`UpdatePolicy::is_costly`].
    is_costly: bool,
    has_debtors: bool,
    restart: Option<Round>,
    restarts_all: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UpdateDirective {
    pub(super) labeling: Directive,
    /// The round that the tiles count as round 0.
    pub(super) start: Round,
    /// Whether all tiles within reach wake then, and not only the flat ones.
    pub(super) restarts_all: bool,
}

pub struct UpdatePolicy {
    labeling: LabelPolicy,
    pub(super) origin: Origin,
}

impl UpdatePolicy {
    pub(super) fn new(labeling: &LabelPolicy, origin: Origin) -> UpdatePolicy {
        UpdatePolicy { labeling: LabelPolicy { lenient_rounds: 0, ..*labeling }, origin }
    }

    pub(super) fn tolerance(&self, directive: &Directive) -> f64 {
        directive.tolerance(self.labeling.config.tolerance)
    }

    /// The gap that the woken tiles answer for, with the best labeling and the best bound, and their energy.
    fn local(&self, sums: &UpdateSums, state: &State) -> [i128; 2] {
        let [gap, energy] = sums.local;
        [(gap - self.labeling.setback(&self.whole(sums), &state.labeling)).max(0), energy]
    }

    fn is_short(&self, [gap, energy]: [i128; 2]) -> bool {
        gap as f64 > self.labeling.config.tolerance * (energy - gap) as f64
    }

    /// Whether the woken tiles miss the tolerance by so much that later updates would lack room within it.
    fn is_costly(&self, sums: &UpdateSums, whole: &PartialSums) -> bool {
        let tolerance = self.labeling.config.tolerance;
        let slack = tolerance * whole.bound as f64 - (whole.energy - whole.bound) as f64;
        let parents = -self.origin.total.debt(tolerance) * f64::from(1 << self.labeling.shift);
        self.is_short(sums.local) && slack < SLACK_KEPT * parents
    }

    /// Not if the parent had stalled too, or if the user has limited the rounds.
    fn may_restart(&self, round: Round, state: &State) -> bool {
        let config = self.labeling.config;
        let has_time = config.patience.is_none() && round.saturating_add(2 * self.lag()) < config.max_rounds;
        has_time && (state.has_debtors || self.origin.total.debt(config.tolerance) <= 0.0)
    }

    /// The sums that a labeling of the whole map would have.
    fn whole(&self, sums: &UpdateSums) -> PartialSums {
        let (Origin { total, digest, .. }, shift) = (self.origin, self.labeling.shift);
        let terms = total.terms + sums.change;
        sums.labeling.merge(PartialSums {
            offset: terms.ceiling,
            energy: terms.energy << shift,
            remainder: terms.remainder << shift,
            bound: terms.bound >> (BOUND_BITS - shift),
            worst: tile_gap(total.worst.0, total.worst.1),
            digest,
            ..PartialSums::default()
        })
    }
}

impl Policy for UpdatePolicy {
    type Sums = UpdateSums;
    type State = State;
    type Directive = UpdateDirective;
    type Report = Report;
    type Summary = Summary;

    fn lag(&self) -> Round {
        self.labeling.lag()
    }

    fn max_rounds(&self) -> Round {
        self.labeling.max_rounds()
    }

    fn assess(&self, round: Round, sums: &UpdateSums, state: &mut State, _: &[State]) -> Assessment {
        state.has_debtors |= sums.has_debtors;
        if round == 0 || state.restart == Some(round) {
            // No tile has its terms yet.
            return Assessment { best_round: state.best_round, ..Assessment::default() };
        }
        let whole = self.whole(sums);
        let mut assessment = self.labeling.assess(round, &whole, &mut state.labeling, &[]);
        if assessment.best_round == round {
            (state.relabeled, state.best_round) = (sums.relabeled, round);
            state.is_costly = self.is_costly(sums, &whole);
        }
        let [gap, energy] = self.local(sums, state);
        if round == 1 || whole.is_lift_owed || 5 * gap < 4 * state.mark.0 {
            state.mark = (gap, round);
        }
        let mut goes_on = (sums.is_called || self.is_short([gap, energy])) && round < state.mark.1 + PATIENCE;
        if state.is_costly || !self.labeling.is_proved_by_its_own_round(&state.labeling) {
            let would_end = (matches!(assessment.standing, Standing::Converged) && !goes_on)
                || assessment.stalls_at.is_some_and(|limit| round >= limit);
            if would_end && sums.is_flat && self.may_restart(round, state) {
                state.restart.get_or_insert(round + self.lag());
            }
            let is_stalling = matches!(assessment.standing, Standing::Open)
                && assessment.stalls_at.is_some_and(|limit| round >= limit)
                && state.restart < Some(round);
            if is_stalling && !state.restarts_all && self.may_restart(round, state) {
                (state.restart, state.restarts_all) = (Some(round + self.lag()), true);
            }
            goes_on |= state.restart.is_some();
            assessment.stalls_at.take_if(|_| state.restart > Some(round));
        }
        state.is_open = matches!(assessment.standing, Standing::Open);
        if goes_on && !state.is_open {
            assessment.standing = Standing::Provisional;
        }
        assessment
    }

    fn direct(&self, round: Round, state: &mut State, is_ending: bool) -> UpdateDirective {
        let labeling = state.is_open.then(|| self.labeling.direct(round, &mut state.labeling, is_ending));
        UpdateDirective {
            labeling: labeling.unwrap_or_default(),
            start: state.restart.unwrap_or(0),
            restarts_all: state.restarts_all,
        }
    }

    fn report(&self, sums: &UpdateSums, state: &State) -> Report {
        self.labeling.report(&self.whole(sums), &state.labeling)
    }

    fn summarise(&self, status: Option<Status>, sums: &UpdateSums, state: &State) -> Summary {
        let [gap, energy] = self.local(sums, state);
        let update = Changes {
            parent: self.origin.version,
            parent_digest: self.origin.digest,
            changed_tiles: sums.changed_tiles,
            woken_tiles: sums.woken_tiles,
            woken_gap: report::gap(gap, energy - gap),
            changed_pixels: state.relabeled,
            undone_tiles: self.origin.undone.0,
            first_undone: self.origin.undone.1,
            extent: sums.extent,
            woken: sums.woken.iter().map(|&tile| self.labeling.tiling.rect(tile)).collect(),
        };
        Summary { labeling: self.labeling.summarise(status, &self.whole(sums), &state.labeling), update }
    }
}

#[derive(Serialize)]
pub struct Summary {
    #[serde(flatten)]
    labeling: policy::Summary,
    update: Changes,
}

#[derive(Serialize)]
struct Changes {
    parent: u64,
    parent_digest: Digest,
    /// Those whose input is not the parent's.
    changed_tiles: u64,
    woken_tiles: u64,
    woken_gap: Option<f64>,
    changed_pixels: u64,
    undone_tiles: u64,
    first_undone: Option<Rect>,
    extent: Option<Rect>,
    woken: Vec<Rect>,
}
