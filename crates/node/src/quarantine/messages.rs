//! What a node and its child tell each other, through a pipe each way.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::sync::mpsc;

use bytes::Bytes;
use seamline_io::access::{Fence, Landmarks};
use seamline_job::{Block, Likeness, Piece};
use seamline_model::{InputError, Needs, OwnedTurn, Rect, Step};
use seamline_protocol::{Claim, Hint};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::api::{Error, JobRequest};
use crate::storage::{Call, Fault, Note};
use crate::submission::Reader;

#[derive(Serialize, Deserialize)]
pub(super) enum ToChild {
    /// The first message. Only the child that all jobs share keeps decoded input.
    Settings {
        fence: Option<(Fence, Landmarks)>,
        niceness: u8,
        is_shared: bool,
    },
    /// A subject's number and its spec, before its first call.
    Admit(u64, Bytes),
    /// That subject's input is to be closed. It is admitted again before any further call.
    Dismiss(u64),
    Call {
        number: u64,
        subject: u64,
        request: Request,
    },
    /// The answer to the [`ToNode::WantBlob`] with this number.
    Blob(u64, Result<Bytes, String>),
    /// Its part of the [disk that the node can spare](seamline_io::spare_disk) from now on.
    SpareDisk(u64),
}

#[derive(Serialize, Deserialize)]
pub(super) enum ToNode {
    /// The first message, before any input is read.
    Ready,
    /// News of the call with this number.
    Call(u64, News),
    WantBlob(u64, String),
}

#[derive(Serialize, Deserialize)]
pub(super) enum News {
    /// It has lately computed, or read something.
    Working,
    Note(Note),
    Answered(Result<Answer, InputError>),
    /// It has failed for want of memory that other work holds.
    Busy(String),
    Panicked(String),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    Check(Json<Box<JobRequest>>, Claim, Option<Reader>),
    Open,
    Advance {
        turn: OwnedTurn,
        hints: Vec<Hint>,
        cache_bytes: u64,
    },
    AdvanceSome(Vec<OwnedTurn>),
    OpenConfidence,
    Confidence {
        measure: seamline_job::Measure,
        rect: Rect,
        labels: Bytes,
    },
    Backdrop([u64; 2], u32, Option<usize>),
    Traffic,
    Outline(Json<Box<seamline_products::Order>>, Option<Reader>),
    SurveyFiles {
        reader: Option<Reader>,
        reads_manifests: bool,
    },
    Output(Json<Call>),
    /// Its answer is that of an output.
    Piece(PieceStep),
}

/// A subject stores one piece at a time.
#[derive(Serialize, Deserialize)]
pub(super) enum PieceStep {
    Begin(Json<Piece>),
    Add(Block),
    Finish,
}

/// One for each kind of [`Request`], in the same order.
#[derive(Serialize, Deserialize)]
pub(super) enum Answer {
    Checked(Result<Box<crate::submission::Checked>, Json<Error>>, seamline_job::Authors),
    Opened(Box<Likeness>, Needs),
    Advanced(Option<Step>, seamline_protocol::Consumption, Box<crate::thread_times::TurnTimes>),
    AdvancedSome(Vec<Option<Step>>),
    ReadingBytes(u64),
    Confidence(Vec<f32>),
    Picture(Bytes),
    Traffic(Option<seamline_job::Traffic>),
    Outlined(Result<Bytes, InputError>, seamline_job::Authors),
    Authors(seamline_job::Authors),
    Output(Json<Result<serde_json::Value, Fault>>),
}

/// A value of the HTTP API, which only JSON can carry.
pub(super) struct Json<T>(pub T);

impl<T: Serialize> Serialize for Json<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serde_json::to_string(&self.0).map_err(serde::ser::Error::custom)?.serialize(serializer)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Json<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        serde_json::from_str(<&str>::deserialize(deserializer)?).map(Json).map_err(serde::de::Error::custom)
    }
}

/// Starts a thread that writes messages to a pipe, so that no sender waits for the other process.
pub(super) fn outbox<T: Serialize + Send + 'static>(pipe: impl Write + Send + 'static) -> io::Result<mpsc::Sender<T>> {
    let (sender, messages) = mpsc::channel();
    let mut pipe = BufWriter::new(pipe);
    let write_all = move || messages.into_iter().try_for_each(|message| write(&mut pipe, &message));
    std::thread::Builder::new().name("pipe".into()).spawn(write_all)?;
    Ok(sender)
}

/// The messages that come through a pipe, until the other process has gone.
pub(super) fn inbox<T: DeserializeOwned>(pipe: impl Read) -> impl Iterator<Item = T> {
    let mut pipe = BufReader::new(pipe);
    std::iter::from_fn(move || read(&mut pipe))
}

/// A message's length in eight bytes, and then the message.
pub(super) fn write(pipe: &mut impl Write, message: &impl Serialize) -> Option<()> {
    let length: usize = postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default()).ok()?;
    pipe.write_all(&(length as u64).to_le_bytes()).ok()?;
    postcard::to_io(message, &mut *pipe).ok()?;
    pipe.flush().ok()
}

fn read<T: DeserializeOwned>(pipe: &mut impl Read) -> Option<T> {
    let mut length = [0; 8];
    pipe.read_exact(&mut length).ok()?;
    let length = u64::from_le_bytes(length);
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(usize::try_from(length).ok()?).ok()?;
    pipe.take(length).read_to_end(&mut bytes).ok()?;
    postcard::from_bytes(&bytes).ok()
}
