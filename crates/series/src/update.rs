//! Labels a series again after an edit, and keeps the labels of its *parent* away from that.
//!
//! ```text
//! round 0    each tile reads its input, and has changed if the fingerprint of that is not its parent's
//! round 1    each makes a first visit from the parent's labels. Only those that have changed, and their neighbours, are free
//! later      they go on as in any series. A visit frees a tile that a free neighbour's call reaches
//! ```
//!
//! The other tiles are *held*: they pass messages for the bound, and keep their labels. So the sums are those of an ordinary
//! series, and nothing that the parent has left can make them untrue. See journal/correcting-a-series.md.

use bytes::Bytes;
use seamline_grid_labeling::Certificate;
use seamline_grid_labeling::policy::{self, LabelPolicy, PartialSums};
use seamline_grid_labeling::update::{Reach, hull};
use seamline_model::algorithm::{Algorithm, RecordOf, Step, Turn};
use seamline_model::controller::{Assessment, Policy, Sum};
use seamline_model::report::{Digest, Status};
use seamline_model::{Effort, InputError, Needs, Record, Rect, Round, TileId};
use serde::{Deserialize, Serialize};

use crate::job::Certifiable;
use crate::output::{self, NO_DATA};
use crate::series::{self, Series};
use crate::tile::Source;

/// The series that an update starts from.
pub trait Parent: Send + Sync {
    /// A tile's output there. It may be empty if the tile had no data.
    fn output(&self, tile: TileId) -> Result<Bytes, InputError>;
}

/// The update of a series.
pub struct Updating {
    series: Series,
    parent: Box<dyn Parent>,
    policy: UpdatePolicy,
}

/// All that a tile tells one neighbour.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Border {
    series: series::Border,
    /// It frees the neighbour, with so much reach left.
    call: Option<Reach>,
}

/// What a tile keeps in its record for itself.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Note {
    series: series::Note,
    has_changed: bool,
    undoes_pins: bool,
    /// `None` while it is held.
    reach: Option<Reach>,
}

/// The sums of some tiles for one round.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct UpdateSums {
    series: PartialSums,
    changes: Changes,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Changes {
    changed_tiles: u64,
    /// Those that are free, and the least rectangle that holds them all.
    woken_tiles: u64,
    extent: Option<Rect>,
    /// Those in which pins of the parent are gone or have another class, and the first of them.
    undone_tiles: u64,
    first_undone: Option<Rect>,
}

/// That of any series, whose last event also says what has changed.
pub struct UpdatePolicy {
    series: LabelPolicy,
    /// The number of the parent's version.
    parent: u64,
}

/// The fields of that event.
#[derive(Serialize)]
pub struct Summary {
    #[serde(flatten)]
    series: policy::Summary,
    update: UpdateSummary,
}

#[derive(Serialize)]
struct UpdateSummary {
    parent: u64,
    #[serde(flatten)]
    changes: Changes,
}

/// One tile's partial sums, with something more in their digest.
pub fn add_to_digest(sums: &[u8], more: Digest) -> Bytes {
    seamline_model::codec::amended(sums, |sums: &mut UpdateSums| sums.series.digest = sums.series.digest.merge(more))
}

fn inner_record(record: &RecordOf<Updating>) -> RecordOf<Series> {
    Record { borders: inner_borders(&record.borders), note: record.note.series.clone(), output: record.output.clone() }
}

fn inner_borders(borders: &[Border]) -> Vec<series::Border> {
    borders.iter().map(|border| border.series.clone()).collect()
}

fn inner_turn<'a>(turn: &Turn<'a, Updating>) -> Turn<'a, Series> {
    let (&Turn { tile, round, packed_state, .. }, directive) = (turn, turn.directive.clone());
    let (record, inbox) = (inner_record(&turn.record), inner_borders(&turn.inbox));
    Turn { tile, round, directive, record, packed_state, inbox, partial_sums: turn.partial_sums.series }
}

impl Updating {
    /// The series is that of the new model, with the parent's tiles. `version` is only reported.
    pub fn new(series: Series, parent: Box<dyn Parent>, version: u64) -> Updating {
        Updating { policy: UpdatePolicy { series: LabelPolicy { ..series.policy }, parent: version }, series, parent }
    }

    /// The note of round 0.
    fn examine(&self, tile: TileId) -> Result<Note, InputError> {
        let (model, rect, output) = (&self.series.model, self.series.tiling().rect(tile), self.parent.output(tile)?);
        let (old, source) =
            (output::decode_input(&output), (!model.is_void(rect)?).then(|| Source::read(model, rect)).transpose()?);
        let has_changed = old.fingerprint != source.as_ref().map_or(NO_DATA, Source::fingerprint);
        let undoes = |source: Source| {
            let labels: Option<Vec<_>> =
                (0..model.dates.len()).map(|date| output::decode_labels(&output, rect, date)).collect();
            labels.is_none_or(|labels| source.undoes_pins(&old.pin_mask, &labels))
        };
        let undoes_pins = has_changed && !old.pin_mask.is_empty() && source.is_none_or(undoes);
        Ok(Note { has_changed, undoes_pins, ..Note::default() })
    }

    /// A tile's pixels, if the parent has pins there that are now gone or of another class. Only a tile with pins is read.
    pub fn undone_pins(&self, tile: TileId) -> Result<Option<Rect>, InputError> {
        let has_had_pins = !output::decode_input(&self.parent.output(tile)?).pin_mask.is_empty();
        Ok((has_had_pins && self.examine(tile)?.undoes_pins).then(|| self.series.tiling().rect(tile)))
    }

    /// The parent's output, if it has labels that a visit can start from.
    fn inheritance(&self, tile: TileId) -> Result<Bytes, InputError> {
        let (model, rect, output) = (&self.series.model, self.series.tiling().rect(tile), self.parent.output(tile)?);
        if output::decode_input(&output).fingerprint == NO_DATA {
            return Ok(Bytes::new());
        }
        let is_sound = |date| {
            let labels = output::decode_labels(&output, rect, date);
            labels.and_then(|labels| labels.into_iter().max()).is_some_and(|label| usize::from(label) < model.labels)
        };
        let damaged =
            || InputError::Invalid("what the update was given of its maps makes no sense; submit it again".into());
        (0..model.dates.len()).all(is_sound).then_some(output.clone()).ok_or_else(damaged)
    }
}

impl Certifiable for Updating {
    fn series(&self) -> &Series {
        &self.series
    }

    fn step(
        &self,
        turn: Turn<'_, Self>,
        certificates: Option<&mut [Certificate]>,
    ) -> Result<Option<Step<Self>>, InputError> {
        let (tiling, mut inner, mut note) = (self.series.tiling(), inner_turn(&turn), turn.record.note);
        let visits = note.series.standing.visits;
        if turn.round == 0 {
            note = self.examine(turn.tile)?;
        } else if visits == 0 {
            inner.record.output = self.inheritance(turn.tile)?;
        }
        let calls = turn.inbox.iter().filter_map(|border| border.call);
        let reach = calls.chain(note.reach).chain(note.has_changed.then_some(Reach::FULL)).max();
        let Some(step) = self.series.step_with(inner, reach.is_none(), certificates)? else { return Ok(None) };
        let Record { borders, note: series, output } = step.record;
        if turn.round == 0 || series.standing.visits > visits {
            note.reach = reach;
        }
        let border =
            |((side, _), series)| Border { series, call: note.reach.and_then(|it| it.across(side, tiling, false)) };
        let borders = tiling.neighbours(turn.tile).zip(borders).map(border).collect();
        Ok(Some(Step::<Self> {
            record: Record { borders, note: Note { series, ..note }, output },
            ..Default::default()
        }))
    }
}

impl Algorithm for Updating {
    type Border = Border;
    type Note = Note;
    type State = ();
    type Policy = UpdatePolicy;

    fn policy(&self) -> &UpdatePolicy {
        &self.policy
    }

    fn tiles(&self) -> u32 {
        self.series.tiles()
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.series.neighbours(tile)
    }

    fn needs(&self) -> Needs {
        self.series.needs()
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        self.step(turn, None)
    }

    fn effort(&self, turn: Turn<'_, Self>) -> Effort {
        const PIXELS_READ_IN_A_MICRO: usize = 16;
        let pixels = self.series.tiling().rect(turn.tile).area() * self.series.model.dates.len();
        match turn.round {
            0 => Effort::Awake { micros: (1 + pixels / PIXELS_READ_IN_A_MICRO) as u32, reads: true },
            _ => self.series.effort(inner_turn(&turn)),
        }
    }

    fn expect(&self, tile: TileId, round: Round) {
        self.series.expect(tile, round);
    }

    fn partial_sums(&self, tile: TileId, record: RecordOf<Self>, inbox: Vec<Border>) -> UpdateSums {
        let extent = record.note.reach.map(|_| self.series.tiling().rect(tile));
        let first_undone = record.note.undoes_pins.then(|| self.series.tiling().rect(tile));
        let changes = Changes {
            undone_tiles: first_undone.is_some().into(),
            first_undone,
            changed_tiles: record.note.has_changed.into(),
            woken_tiles: extent.is_some().into(),
            extent,
        };
        UpdateSums { series: self.series.partial_sums(tile, inner_record(&record), inner_borders(&inbox)), changes }
    }
}

impl Sum for UpdateSums {
    fn merge(self, other: UpdateSums) -> UpdateSums {
        let changes = Changes {
            changed_tiles: self.changes.changed_tiles + other.changes.changed_tiles,
            woken_tiles: self.changes.woken_tiles + other.changes.woken_tiles,
            extent: self.changes.extent.into_iter().chain(other.changes.extent).reduce(hull),
            undone_tiles: self.changes.undone_tiles + other.changes.undone_tiles,
            first_undone: self
                .changes
                .first_undone
                .into_iter()
                .chain(other.changes.first_undone)
                .min_by_key(|it| (it.top, it.left)),
        };
        UpdateSums { series: self.series.merge(other.series), changes }
    }
}

impl Policy for UpdatePolicy {
    type Sums = UpdateSums;
    type State = policy::State;
    type Directive = <LabelPolicy as Policy>::Directive;
    type Report = policy::Report;
    type Summary = Summary;

    fn lag(&self) -> Round {
        self.series.lag()
    }

    fn max_rounds(&self) -> Round {
        self.series.max_rounds()
    }

    fn assess(&self, round: Round, sums: &UpdateSums, state: &mut Self::State, history: &[Self::State]) -> Assessment {
        self.series.assess(round, &sums.series, state, history)
    }

    fn direct(&self, round: Round, state: &mut Self::State, is_ending: bool) -> Self::Directive {
        self.series.direct(round, state, is_ending)
    }

    fn report(&self, sums: &UpdateSums, state: &Self::State) -> Self::Report {
        self.series.report(&sums.series, state)
    }

    fn summarise(&self, status: Option<Status>, sums: &UpdateSums, state: &Self::State) -> Summary {
        let update = UpdateSummary { parent: self.parent, changes: sums.changes };
        Summary { series: self.series.summarise(status, &sums.series, state), update }
    }
}
