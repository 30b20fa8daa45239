//! Reads that have been started. Each is a task of the store's runtime, so no thread waits for one until its bytes are wanted.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use seamline_io::pulse::{self, Pulse};
use seamline_model::InputError;
use tokio::sync::{Semaphore, SetOnce};
use tokio::task::AbortHandle;

use super::remote::{Remote, explain};
use super::site::Site;
use super::{Fetched, Place, Stamp};
use crate::wire::{AWAITED, until_awaited};

/// The bytes between two ranges cost less than another request if they are no more than this.
pub const GAP_BYTES_MAX: u64 = 32 << 10;

/// Ranges are joined up to this length. One connection to S3 brings that in under half a second.
pub const REQUEST_BYTES_MAX: u64 = 32 << 20;

/// Whoever waits for another's request passes on its signs of life so often.
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// Something that is being read. The request is given up when all that it would bring has been dropped.
pub struct Coming<T>(State<T>);

enum State<T> {
    Here(Result<T, InputError>),
    OnItsWay(Receiver<Result<T, InputError>>, Arc<Request>),
}

struct Request {
    task: AbortHandle,
    pulse: Pulse,
    awaited: Arc<SetOnce<()>>,
}

/// A range of a request's answer, which gets a buffer of its own so that it can be freed without the others.
struct Part {
    range: Range<u64>,
    bytes: Vec<u8>,
    /// `None` once it has been sent.
    sender: Option<SyncSender<Result<Bytes, InputError>>>,
}

impl<T> Coming<T> {
    pub(super) fn here(outcome: Result<T, InputError>) -> Coming<T> {
        Coming(State::Here(outcome))
    }

    /// Lets its request pass those that only read ahead.
    pub fn hurry(&self) {
        if let State::OnItsWay(_, request) = &self.0 {
            let _ = request.awaited.set(());
        }
    }

    pub fn wait(self) -> Result<T, InputError> {
        self.hurry();
        let (receiver, request) = match self.0 {
            State::Here(outcome) => return outcome,
            State::OnItsWay(receiver, request) => (receiver, request),
        };
        let is_anothers = request.pulse.id() != Pulse::current().id();
        loop {
            match receiver.recv_timeout(LOOK_EVERY) {
                Ok(outcome) => return outcome,
                Err(RecvTimeoutError::Timeout) if is_anothers && request.pulse.take() => pulse::beat(),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(InputError::Unreadable("the store's answer made no sense".into()));
                }
            }
        }
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Request {
    /// `bytes` is its length, or 0 if that is not known.
    fn start(remote: &Remote, bytes: u64, read: impl Future<Output = ()> + Send + 'static) -> io::Result<Arc<Request>> {
        let (site, pulse, awaited) = (Site::of(remote), Pulse::current(), Arc::new(SetOnce::new()));
        let can_wait = pulse.can_wait();
        let task = remote.spawn(AWAITED.scope(awaited.clone(), async move {
            let _room = if can_wait { site.room_ahead(bytes, until_awaited()).await } else { None };
            read.await;
        }))?;
        Ok(Arc::new(Request { task, pulse, awaited }))
    }
}

impl Remote {
    /// See [`Place::start_getting`].
    pub(super) fn start_getting(
        self,
        place: Place,
        bytes_max: u64,
        on_arrival: impl FnOnce(u64) + Send + 'static,
    ) -> io::Result<Coming<Option<Fetched>>> {
        let (site, (sender, receiver)) = (Site::of(&self), mpsc::sync_channel(1));
        let (line, remote) = (site.turns.line_of(&Pulse::current()), self.clone());
        let get = async move {
            let _turn = site.turns.take(&line).await;
            let answer = match remote.get_hedged(None).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                answer => answer?,
            };
            let stamp = Stamp::of_listed_object(&answer.meta);
            let bytes = if answer.meta.size <= bytes_max { Some(answer.bytes().await?) } else { None };
            on_arrival(bytes.as_ref().map_or(0, |bytes| bytes.len() as u64));
            Ok(Some(Fetched { stamp, bytes }))
        };
        let read = async move {
            let _ = sender.send(get.await.map_err(|error| place.unreadable(explain(error))));
        };
        Ok(Coming(State::OnItsWay(receiver, Request::start(&self, 0, read)?)))
    }

    /// Some ranges of the file with this stamp, none of them empty, in as few requests as pay.
    pub(super) fn start_reading(&self, place: &Place, stamp: Stamp, ranges: &[Range<u64>]) -> Vec<Coming<Bytes>> {
        let turns = Arc::new(Semaphore::new(self.requests_max()));
        let mut coming = Vec::with_capacity(ranges.len());
        for (span, members) in spans(ranges) {
            let part = |&member: &usize| {
                let (sender, receiver) = mpsc::sync_channel(1);
                (Part { range: ranges[member].clone(), bytes: Vec::new(), sender: Some(sender) }, receiver)
            };
            let (mut parts, receivers): (Vec<_>, Vec<_>) = members.iter().map(part).unzip();
            let (remote, its_place, turns) = (self.clone(), place.clone(), turns.clone());
            let bytes = span.end - span.start;
            let read = async move {
                let _turn = turns.acquire().await;
                let error = match remote.read_span(span, stamp, &mut parts).await {
                    Ok(()) => its_place.changed(),
                    Err(error) => its_place.unreadable(explain(error)),
                };
                for sender in parts.into_iter().filter_map(|part| part.sender) {
                    let _ = sender.send(Err(error.clone()));
                }
            };
            let request = Request::start(self, bytes, read);
            coming.extend(members.into_iter().zip(receivers).map(|(member, receiver)| match &request {
                Ok(request) => (member, Coming(State::OnItsWay(receiver, request.clone()))),
                Err(error) => (member, Coming::here(Err(place.unreadable(error)))),
            }));
        }
        coming.sort_unstable_by_key(|&(member, _)| member);
        coming.into_iter().map(|(_, coming)| coming).collect()
    }

    /// Sends each part as soon as it is whole. If the file has changed, it leaves them unsent.
    async fn read_span(&self, span: Range<u64>, stamp: Stamp, mut parts: &mut [Part]) -> object_store::Result<()> {
        let answer = self.get_hedged(Some(span.clone().into())).await?;
        if Stamp::of_remote(&answer.meta) != stamp || answer.range != span {
            return Ok(());
        }
        let (mut frames, mut offset) = (answer.into_stream(), span.start);
        while let Some(frame) = frames.try_next().await? {
            let end = offset + frame.len() as u64;
            // The last parts wait for the body's end. Their reader might cancel it, and so close the connection.
            for part in parts.iter_mut().take_while(|part| part.range.start < end) {
                part.append(&frame, offset);
                if end < span.end {
                    part.send_if_whole();
                }
            }
            let sent = parts.iter().take_while(|part| part.sender.is_none()).count();
            (parts, offset) = (&mut parts[sent..], end);
        }
        if offset == span.end {
            parts.iter_mut().for_each(Part::send_if_whole);
        }
        Ok(())
    }
}

impl Part {
    /// Takes what belongs to it of the bytes at an offset.
    fn append(&mut self, frame: &[u8], offset: u64) {
        let (start, end) = (self.range.start.max(offset), self.range.end.min(offset + frame.len() as u64));
        if start < end {
            self.bytes.reserve_exact((self.range.end - start) as usize);
            self.bytes.extend_from_slice(&frame[(start - offset) as usize..(end - offset) as usize]);
        }
    }

    fn send_if_whole(&mut self) {
        if let Some(sender) = self.sender.take_if(|_| self.bytes.len() as u64 == self.range.end - self.range.start) {
            let _ = sender.send(Ok(std::mem::take(&mut self.bytes).into()));
        }
    }
}

/// The requests for some ranges, each with the places of the ranges that it holds, by their starts.
pub fn spans(ranges: &[Range<u64>]) -> Vec<(Range<u64>, Vec<usize>)> {
    let mut order = Vec::from_iter(0..ranges.len());
    order.sort_by_key(|&place| ranges[place].start);
    let mut spans: Vec<(Range<u64>, Vec<usize>)> = Vec::new();
    for (place, range) in order.into_iter().map(|place| (place, &ranges[place])) {
        match spans.last_mut() {
            Some((span, members))
                if range.start.saturating_sub(span.end) <= GAP_BYTES_MAX
                    && range.end <= span.end.max(span.start.saturating_add(REQUEST_BYTES_MAX)) =>
            {
                span.end = span.end.max(range.end);
                members.push(place);
            }
            _ => spans.push((range.clone(), vec![place])),
        }
    }
    spans
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;
    use object_store::path::Path as Key;

    use super::*;

    #[test]
    fn ranges_in_any_order_are_cut_from_few_requests_unless_the_file_has_changed() {
        let content = Bytes::from_iter((0..400_000u32).map(|i| (i % 251) as u8));
        let remote = Remote { store: Arc::new(InMemory::new()), key: Key::from("a"), site: "s3://memory".into() };
        let put = |content: Bytes| {
            let head = async |it: Remote| it.store.put(&it.key, content.into()).await.and(it.store.head(&it.key).await);
            Stamp::of_remote(&remote.run(head).unwrap())
        };
        let (stamp, place) = (put(content.clone()), Place::Url("s3://memory/a".into()));
        let ranges = [300_000..400_000, 10..20, 0..50_000, 10..20, 49_999..60_000, 70_000..70_001];
        assert_eq!(Vec::from_iter(spans(&ranges).into_iter().map(|(span, _)| span)), [0..70_001, 300_000..400_000]);
        for (coming, range) in remote.start_reading(&place, stamp, &ranges).into_iter().zip(&ranges) {
            assert_eq!(coming.wait(), Ok(content.slice(range.start as usize..range.end as usize)));
        }
        put(content.clone());
        assert!(remote.start_reading(&place, stamp, &ranges).into_iter().all(|it| it.wait() == Err(place.changed())));
    }
}
