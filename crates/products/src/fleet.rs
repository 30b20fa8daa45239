//! Has other machines outline the squares of a map.
//!
//! A square's polygons are a pure function of its [`Order`]. They come back compressed, with the patches that reach the
//! square's rim. This process joins those, and appends the rest to its files as it is. So the other machines keep nothing
//! and write nothing, and to lose one costs only the squares that it had.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::mpsc::Receiver;

use bytes::Bytes;
use seamline_model::{InputError, Rect};
use seamline_raster::{ClassMap, Raster};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::columns::{self, ClassField, Layout, RowGroup};
use crate::error::Error;
use crate::ground::{Ground, Lattice, Surveyor};
use crate::joining::Divided;
use crate::outlines::{Batch, Outlining, SQUARE_PIECES, Stage, TABLES_PER_THREAD};
use crate::spill::Spill;
use crate::work::{Crew, Work};

/// Another machine gives a square back if its polygons take more than this, which is a byte for each pixel.
const ANSWER_BYTES_MAX: usize = 64 << 20;

/// Nor does it take an order with larger pieces or patches.
const PIECE_SIDE_MAX: usize = 1024;
const VERTICES_MAX: usize = 1 << 20;

/// So many pieces are fetched ahead within a square.
const PIECES_AHEAD: usize = 8;

/// Machines that [carry out](Order::carry_out) orders.
pub trait Fleet {
    /// How many orders keep it busy.
    fn width(&self) -> usize;

    /// The answer to an order, or `None` if no machine can give it.
    fn send(&self, order: Order) -> Receiver<Result<Option<Bytes>, Error>>;
}

/// A map that other machines may be able to read.
#[derive(Clone, Serialize, Deserialize)]
pub struct StoredMap {
    /// Its files, as they were when it was opened.
    pub raster: Raster,
    /// As for [`ClassMap::open`].
    pub is_255_a_class: bool,
}

/// All that decides the polygons of one square. The fields are those of an [`Outlining`].
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    release: String,
    /// It has only the files around the square.
    pub map: StoredMap,
    square: Rect,
    piece_side: usize,
    ground: Survey,
    transform: [f64; 6],
    vertices_max: usize,
    tolerance: Option<f64>,
    fields: Vec<ClassField>,
}

/// The [`Ground`] of a square.
#[derive(Clone, Serialize, Deserialize)]
enum Survey {
    Unknown,
    Even(f64),
    /// Two of them overlap only if one lies within the other.
    Uneven(Vec<Lattice>),
}

/// A Parquet file with the patches that lie within a square, and the others.
#[derive(Serialize, Deserialize)]
struct Outlined(Bytes, Divided);

impl Surveyor for Vec<Lattice> {
    fn lattice(&self, piece: Rect) -> Result<Option<Lattice>, Error> {
        let covering = self.iter().filter(|lattice| lattice.rect.intersection(piece) == Some(piece));
        Ok(covering.max_by_key(|lattice| lattice.rect.area()).cloned())
    }

    fn areas(&self, _: Rect, _: &[bool]) -> Result<Vec<f64>, Error> {
        Err(InputError::Invalid("the order lacks the size of some pixels".into()).into())
    }
}

impl Order {
    /// The most memory that one takes: its answer twice, the largest patch on its way into that, and the reading.
    pub fn workspace_bytes(&self) -> u64 {
        (2 * ANSWER_BYTES_MAX + 64 * VERTICES_MAX) as u64 + self.map.raster.reading_bytes.min(1 << 40)
    }

    /// Outlines the square on this thread. An order comes over the network, so nothing in it is taken on trust.
    pub fn carry_out(&self) -> Result<Bytes, InputError> {
        let Order { square, piece_side, transform, vertices_max, tolerance, .. } = *self;
        if self.release != env!("CARGO_PKG_VERSION") {
            return Err(InputError::Unreadable(format!("it runs release {}", env!("CARGO_PKG_VERSION"))));
        }
        let source = &ClassMap::open(&self.map.raster, self.map.is_255_a_class, 1)?;
        let fits = (1..=PIECE_SIDE_MAX).contains(&piece_side)
            && square.height.max(square.width) <= SQUARE_PIECES * piece_side
            && square.intersection(source.extent()) == Some(square)
            && vertices_max <= VERTICES_MAX;
        if !fits {
            return Err(InputError::Invalid("the map has no such square".into()));
        }
        let ground = match &self.ground {
            Survey::Unknown => Ground::Unknown,
            Survey::Even(area) => Ground::Even(*area),
            Survey::Uneven(lattices) => Ground::Uneven(lattices),
        };
        let outlining = Outlining { source, ground, transform, vertices_max, tolerance, scratch: Path::new("") };
        let layout = Layout::new(&self.fields, ground, &Value::Null);
        match outline_square(outlining, (square, piece_side), &layout, None) {
            Ok(outlined) => Ok(postcard::to_stdvec(&outlined).expect("it is plain data").into()),
            Err(Error::Input(error)) => Err(error),
            Err(error) => Err(InputError::Invalid(error.to_string())),
        }
    }
}

/// Without a `spill`, it gives up on a square that would take much memory.
fn outline_square(
    outlining: Outlining,
    (square, piece_side): (Rect, usize),
    layout: &Layout,
    spill: Option<&Spill>,
) -> Result<Outlined, Error> {
    let failed = Error::writing(outlining.scratch);
    let (mut file, mut stage) = (layout.writer(Vec::new()).map_err(&failed)?, Stage::new(outlining, square, spill));
    let add = |file: &mut _, batch: Batch| {
        layout
            .encode(batch.into_table(outlining, spill)?)
            .and_then(|group| columns::append(file, group))
            .map_err(&failed)
    };
    let pieces = Vec::from_iter(outlining.pieces(square, piece_side));
    let mut ahead = pieces.iter().map(|&piece| outlining.source.expect(piece));
    ahead.nth(PIECES_AHEAD);
    for &piece in &pieces {
        ahead.next();
        stage.take(piece, outlining.divide(piece)?, &mut |batch| add(&mut file, batch))?;
        if spill.is_none() && file.bytes_written() + stage.held_bytes() > ANSWER_BYTES_MAX {
            return Err(InputError::TooLarge("the map has too many vertices in one place".into()).into());
        }
    }
    let unfinished = stage.end(&mut |batch| add(&mut file, batch))?;
    Ok(Outlined(file.into_inner().map_err(&failed)?.into(), unfinished))
}

/// Sends the orders for a map's squares, and takes their answers in a fixed order.
pub(crate) struct Dealer<'a> {
    pub outlining: Outlining<'a>,
    pub piece_side: usize,
    pub layout: &'a Layout<'a>,
    pub fleet: &'a dyn Fleet,
    pub map: &'a StoredMap,
}

/// Who has a square.
enum Pending {
    Fleet(Receiver<Result<Option<Bytes>, Error>>),
    Answered(Bytes),
    Crew(Receiver<Result<Outlined, Error>>),
}

impl Dealer<'_> {
    pub fn run(&self, work: Work, append: &mut dyn FnMut(RowGroup) -> Result<(), Error>) -> Result<(), Error> {
        let Dealer { outlining, piece_side, layout, fleet, .. } = *self;
        let (extent, spill) = (outlining.source.extent(), Some(&outlining.spill()?));
        let failed = &Error::writing(outlining.scratch);
        work.with_crew(|crew| {
            let here = |square| {
                Pending::Crew(crew.spawn(move || outline_square(outlining, (square, piece_side), layout, spill)))
            };
            let (mut tables, mut whole) = (crew.queue(TABLES_PER_THREAD), Stage::new(outlining, extent, spill));
            let mut write = |groups: Vec<RowGroup>| groups.into_iter().try_for_each(&mut *append);
            let encode = move |batch: Batch| {
                move || Ok(vec![layout.encode(batch.into_table(outlining, spill)?).map_err(failed)?])
            };
            let (mut squares, mut pending) = (outlining.pieces(extent, SQUARE_PIECES * piece_side), VecDeque::new());
            loop {
                for square in squares.by_ref().take(fleet.width().max(1).saturating_sub(pending.len())) {
                    let sent = self.order(square)?.map(|order| Pending::Fleet(fleet.send(order)));
                    pending.push_back((square, sent.unwrap_or_else(|| here(square))));
                }
                let Some((square, Outlined(file, unfinished))) = next(crew, &mut pending, here)? else { break };
                tables.push(move || columns::row_groups(&file).map_err(failed), &mut write)?;
                whole.take(square, unfinished, &mut |batch| tables.push(encode(batch), &mut write))?;
            }
            whole.end(&mut |batch| tables.push(encode(batch), &mut write))?;
            tables.finish(&mut write)
        })
    }

    /// There is none for a square without data, or for one whose pixels must be measured one by one.
    fn order(&self, square: Rect) -> Result<Option<Order>, Error> {
        let Outlining { source, ground, transform, vertices_max, tolerance, .. } = self.outlining;
        if !source.may_have_data(square) {
            return Ok(None);
        }
        let ground = match ground {
            Ground::Unknown => Survey::Unknown,
            Ground::Even(area) => Survey::Even(area),
            Ground::Uneven(surveyor) => {
                let mut lattices: Vec<Lattice> = Vec::new();
                for piece in self.outlining.pieces(square, self.piece_side) {
                    if lattices.lattice(piece)?.is_none() {
                        let Some(lattice) = surveyor.lattice(piece)? else { return Ok(None) };
                        lattices.push(lattice);
                    }
                }
                Survey::Uneven(lattices)
            }
        };
        Ok(Some(Order {
            release: env!("CARGO_PKG_VERSION").into(),
            map: StoredMap { raster: self.map.raster.around(square), ..*self.map },
            square,
            piece_side: self.piece_side,
            ground,
            transform,
            vertices_max,
            tolerance,
            fields: self.layout.fields.to_vec(),
        }))
    }
}

/// Waits for the first of the squares. Meanwhile, those that the fleet gives back are begun `here`.
fn next(
    crew: &Crew,
    pending: &mut VecDeque<(Rect, Pending)>,
    here: impl Fn(Rect) -> Pending,
) -> Result<Option<(Rect, Outlined)>, Error> {
    let settled = |square, answer: Option<Bytes>| answer.map_or_else(|| here(square), Pending::Answered);
    loop {
        for (square, state) in pending.iter_mut() {
            if let Pending::Fleet(answer) = state
                && let Ok(answer) = answer.try_recv()
            {
                *state = settled(*square, answer?);
            }
        }
        let Some((square, first)) = pending.pop_front() else { return Ok(None) };
        let outlined = match first {
            Pending::Fleet(answer) => {
                pending.push_front((square, settled(square, crew.wait_for(&answer)?.transpose()?.flatten())));
                continue;
            }
            Pending::Answered(answer) => postcard::from_bytes(&answer).map_err(|_| {
                InputError::Unreadable("a node's polygons make no sense; is the cluster this version?".into())
            })?,
            Pending::Crew(outlined) => crew.wait_for(&outlined)?.expect("a task has panicked")?,
        };
        return Ok(Some((square, outlined)));
    }
}
