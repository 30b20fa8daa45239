//! Hedges the body of an answer. One connection in many is far slower than the others, and yet never falls silent.
//!
//! The rest of such a body is asked for again. The first answer is read until the second begins, so no byte is given up.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use object_store::{GetOptions, GetRange, GetResult, GetResultPayload, ObjectMeta};
use tokio::time::{Instant, sleep_until};

use super::Stamp;
use super::remote::Remote;
use super::site::Site;
use crate::transport::{AS_HEDGE, SHORT_BYTES_MAX};

/// A body's pace is judged over so long a time.
const PERIOD: Duration = Duration::from_secs(2);

/// It trickles if it comes so many times more slowly than is usual.
const SLOWNESS: f64 = 10.0;

struct Body {
    remote: Remote,
    site: Arc<Site>,
    meta: ObjectMeta,
    range: Range<u64>,
    began: Instant,
    /// The offset of the next byte to be given, and that of the next frame, which is lower after a change of answers.
    offset: u64,
    frames_offset: u64,
    frames: BoxStream<'static, object_store::Result<Bytes>>,
    /// When the period began, and at which offset.
    period: (Instant, u64),
    second: Option<BoxFuture<'static, object_store::Result<GetResult>>>,
}

impl Remote {
    /// Asks for the file or a range of it, and does so again if the answer is late or trickles.
    pub(super) async fn get_hedged(&self, range: Option<GetRange>) -> object_store::Result<GetResult> {
        let (site, options) = (Site::of(self), || GetOptions::new().with_range(range.clone()));
        let answer = site.hedged(|| self.store.get_opts(&self.key, options())).await?;
        Ok(self.with_hedged_body(site, answer))
    }

    /// A short body has come with its head. Without an ETag, two answers could be of two versions.
    fn with_hedged_body(&self, site: Arc<Site>, mut answer: GetResult) -> GetResult {
        let (range, began) = (answer.range.clone(), Instant::now());
        if range.end - range.start <= SHORT_BYTES_MAX || answer.meta.e_tag.is_none() {
            return answer;
        }
        let GetResultPayload::Stream(frames) = &mut answer.payload;
        let body = Body {
            remote: self.clone(),
            site,
            meta: answer.meta.clone(),
            began,
            offset: range.start,
            frames_offset: range.start,
            frames: std::mem::replace(frames, stream::empty().boxed()),
            period: (began, range.start),
            second: None,
            range,
        };
        let next = async |mut body: Body| Ok(body.next().await?.map(|frame| (frame, body)));
        *frames = stream::try_unfold(body, next).boxed();
        answer
    }
}

impl Body {
    async fn next(&mut self) -> object_store::Result<Option<Bytes>> {
        loop {
            tokio::select! {
                biased;
                frame = self.frames.try_next() => {
                    let Some(frame) = frame? else {
                        self.site.note_body(self.range.end - self.range.start, self.began.elapsed());
                        return Ok(None);
                    };
                    let known = (self.offset - self.frames_offset).min(frame.len() as u64);
                    self.frames_offset += frame.len() as u64;
                    self.offset = self.offset.max(self.frames_offset);
                    return Ok(Some(frame.slice(known as usize..)));
                }
                Some(answer) = OptionFuture::from(self.second.as_mut()) => {
                    self.second = None;
                    answer.into_iter().for_each(|answer| self.go_on_with(answer));
                }
                () = sleep_until(self.period.0 + PERIOD), if self.second.is_none() => self.judge(),
            }
        }
    }

    fn judge(&mut self) {
        let (since, from) = std::mem::replace(&mut self.period, (Instant::now(), self.offset));
        let (brought, rest) = (self.offset - from, self.offset..self.range.end);
        let is_slow = brought as f64 * SLOWNESS < self.site.usual_pace() * since.elapsed().as_secs_f64();
        if is_slow && rest.end.saturating_sub(rest.start) > brought && self.site.pay_for_a_hedge() {
            let (remote, options) = (self.remote.clone(), GetOptions::new().with_range(Some(rest)));
            let ask = async move { remote.store.get_opts(&remote.key, options).await };
            self.second = Some(AS_HEDGE.scope((), ask).boxed());
        }
    }

    /// If the file has changed meanwhile, the first answer is still of one version.
    fn go_on_with(&mut self, answer: GetResult) {
        let has_the_rest = answer.range.start <= self.offset && answer.range.end == self.range.end;
        if has_the_rest && Stamp::of_remote(&answer.meta) == Stamp::of_remote(&self.meta) {
            (self.frames_offset, self.period) = (answer.range.start, (Instant::now(), self.offset));
            self.frames = answer.into_stream();
        }
    }
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    /// Reads a file whose first answer brings so many bytes a second, while a second one would begin after two seconds.
    /// Gives the seconds that it took.
    async fn read_at(pace: usize, is_replaced_meanwhile: bool) -> u64 {
        let content = Bytes::from_iter((0..2_000_000u32).map(|i| (i % 251) as u8));
        let slow = ThrottleConfig { wait_get_per_call: Duration::from_secs(2), ..ThrottleConfig::default() };
        let remote =
            Remote { store: Arc::new(ThrottledStore::new(InMemory::new(), slow)), key: "a".into(), site: "".into() };
        remote.store.put(&remote.key, content.clone().into()).await.unwrap();
        let mut answer =
            remote.store.get_opts(&remote.key, GetOptions::new().with_range(Some(7..1_900_007))).await.unwrap();
        let frames = Vec::from_iter(content[7..1_900_007].chunks(pace).map(Bytes::copy_from_slice));
        let frames = stream::iter(frames).then(|frame| tokio::time::sleep(Duration::from_secs(1)).map(|()| Ok(frame)));
        answer.payload = GetResultPayload::Stream(frames.boxed());
        if is_replaced_meanwhile {
            remote.store.put(&remote.key, vec![0; content.len()].into()).await.unwrap();
        }
        let (site, began) = (Arc::new(Site::new(false)), Instant::now());
        site.note_body(2_000_000, Duration::from_secs(2));
        assert_eq!(remote.with_hedged_body(site, answer).bytes().await.unwrap(), content[7..1_900_007]);
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn the_rest_of_a_trickle_is_taken_from_a_second_answer_of_the_same_version() {
        // No answer has earned a hedge, so that takes ten seconds.
        assert_eq!(read_at(1000, false).await, 12);
        assert_eq!(read_at(10_000, true).await, 190);
        assert_eq!(read_at(100_000, false).await, 19);
    }
}
