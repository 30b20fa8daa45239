//! The index of one run's logs in the store: which entries there are, and where.
//!
//! It is a row of numbered pages. Each is created only if its number is free, and holds what runners have stored since
//! the last. Now and then a page is *whole* for some *sections* of the shards, and once that has gone round them all, the earlier
//! pages can go. So no page grows with the map, and a new leader reads them one after another and asks no node.
//!
//! If a number turns out to be taken, by a deposed leader or by a write that seemed to fail, that page is read.
//! Whatever any leader has written is true, so the two are simply merged.
//!
//! The logs in memory have only what is in pages that the store has confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use seamline_model::Round;

use crate::job::objects::{Indexed, Pack, Page, Span, index_folder, packs_folder, page_name};
use crate::job::plan::{RunId, Shard, ShardId};
use crate::job::result::ShardSet;
use crate::log::replica::{LogCopy, key};
use crate::runtime::context::Context;
use crate::runtime::driver::{StoreOp, StoreReply};
use crate::runtime::store::StoreOutcome;
use crate::transport::message::CopyReport;

/// All sections are written whole again once the pages since the last time are so many, or are fewer and have half as many lines.
const PAGES_MAX: u64 = 256;
const PAGES_MIN: u64 = 16;
const SECTION_SHARDS: usize = 64;
/// A page has at most so many new lines. It is whole for no further section once it has as many old ones.
const LINES_MAX: usize = 1 << 14;
/// So many pages are read ahead, or fewer if they would have more than so many bytes. Those of a large job may be full.
const PAGES_READ_AT_ONCE: usize = 48;
const BYTES_READ_AT_ONCE: usize = 16 << 20;
const USUAL_LINE_BYTES: usize = 128;

pub type StoredLog = LogCopy<Option<Span>>;

enum Phase {
    Unlisted,
    /// Pages are read from the oldest on, many at a time, and each is taken in once all before it have been.
    Reading {
        unread: BTreeSet<u64>,
        arrived: BTreeMap<u64, Option<Bytes>>,
        largest_bytes: usize,
    },
    Idle,
    /// The next page is on its way with these new lines, and is whole for these sections.
    Writing {
        lines: Vec<Indexed>,
        sections: Range<usize>,
    },
    /// The page that has taken its number is being read.
    Merging,
}

#[derive(Clone, Copy)]
enum Request {
    ListPages,
    ListResults,
    ReadPage(u64),
    WritePage,
    ListPacks,
}

pub struct Index {
    pub run: RunId,
    phase: Phase,
    requests: BTreeMap<u64, Request>,
    /// Nothing new is begun before this time.
    resume_at: Duration,
    /// Lines wait for so long for the rest of their round, and the present ones until this time. A page for the first would
    /// cost a write, and hold up the page for the last.
    gathering_time: Duration,
    gathered_at: Option<Duration>,
    /// The first round that is not durable, and how many shards have no line for it even among the unwritten ones.
    open_round: Round,
    awaited_shards: usize,
    logs: Vec<StoredLog>,
    /// The shards whose logs the job has yet to be told of.
    changed: BTreeSet<Shard>,
    /// The lines that no page has, by shard, round and whether they are folded.
    unwritten: BTreeMap<(Shard, Round, bool), Indexed>,
    /// For each section, the first page that is needed. `oldest_page <= first_pages[section] <= next_page`
    first_pages: Vec<u64>,
    oldest_page: u64,
    next_page: u64,
    /// The page and the number of lines with which all sections had last been written whole, and the lines added since.
    last_renewal: (u64, usize),
    lines_since: usize,
    /// The sections that pages are to take along whole, until that has gone round them all.
    aged: BTreeSet<usize>,
    /// Those that need such a page at once: the pages have a line that is no longer true, or may lack one that is here.
    untrue: BTreeSet<usize>,
    /// About the memory that the logs take.
    pub memory_bytes: u64,
    /// A log has been folded since the packs were last looked through.
    may_have_idle_packs: bool,
    /// Folders, and objects in them that the pages no longer need.
    pub garbage: Vec<(String, Vec<String>)>,
    /// Where the job's results go, if it had ended when this leader took it over.
    results_folder: Option<String>,
    pub results: ShardSet,
}

impl Index {
    pub fn new(run: RunId, shards: Shard, results_folder: Option<String>, gathering_time: Duration) -> Index {
        Index {
            run,
            phase: Phase::Unlisted,
            requests: BTreeMap::new(),
            resume_at: Duration::ZERO,
            gathering_time,
            gathered_at: None,
            open_round: 0,
            awaited_shards: shards as usize,
            logs: vec![StoredLog::default(); shards as usize],
            changed: BTreeSet::new(),
            unwritten: BTreeMap::new(),
            first_pages: vec![0; (shards as usize).div_ceil(SECTION_SHARDS)],
            oldest_page: 0,
            next_page: 0,
            last_renewal: (0, 0),
            lines_since: 0,
            aged: BTreeSet::new(),
            untrue: BTreeSet::new(),
            memory_bytes: 0,
            may_have_idle_packs: false,
            garbage: Vec::new(),
            results_folder,
            results: ShardSet::default(),
        }
    }

    /// No other leader has known the job, so there are no pages to look for.
    pub fn open_empty(&mut self) {
        self.phase = Phase::Idle;
    }

    /// Whether the pages have been read.
    pub fn is_open(&self) -> bool {
        !matches!(self.phase, Phase::Unlisted | Phase::Reading { .. })
    }

    pub fn is_reported(&self) -> bool {
        self.changed.is_empty()
    }

    pub fn log(&self, of: ShardId) -> Option<&StoredLog> {
        self.logs.get(of.shard as usize).filter(|_| of.run == self.run && self.is_open())
    }

    pub fn awaits(&self, op: u64) -> bool {
        self.requests.contains_key(&op)
    }

    pub fn note_result(&mut self, shard: Shard) {
        if (shard as usize) < self.logs.len() {
            self.results.insert(shard);
        }
    }

    pub fn has_all_results(&self) -> bool {
        self.results.len() == self.logs.len() as u64
    }

    fn lacks(&self, line: &Indexed) -> bool {
        self.logs.get(line.shard as usize).is_some_and(|log| log.lacks(&line.head))
    }

    /// Takes a line for the next page.
    pub fn add(&mut self, line: Indexed) {
        if self.lacks(&line) {
            let (shard, was_awaited) = (line.shard, self.is_awaited(line.shard));
            self.unwritten.insert((shard, line.head.round, line.head.kind.is_folded()), line);
            self.awaited_shards =
                self.awaited_shards.saturating_sub(usize::from(was_awaited && !self.is_awaited(shard)));
        }
    }

    /// Drops an entry that the store has lost, and says whether the index had it.
    pub fn lose(&mut self, shard: Shard, lost: Span) -> bool {
        let of = self.run.shard(shard);
        let Some((head, _)) = self.log(of).and_then(|log| log.entries().find(|(_, span)| *span == Some(lost))) else {
            return false;
        };
        let key = key(of, head);
        self.changed.insert(shard);
        self.untrue.insert(shard as usize / SECTION_SHARDS);
        self.edit(shard, |log| log.lose(of, key))
    }

    fn edit<T>(&mut self, shard: Shard, change: impl FnOnce(&mut StoredLog) -> T) -> T {
        let log = &mut self.logs[shard as usize];
        self.memory_bytes -= log.memory_bytes();
        let outcome = change(log);
        self.memory_bytes += log.memory_bytes();
        outcome
    }

    fn shards_of(&self, sections: Range<usize>) -> Range<Shard> {
        let first_shard = |section: usize| (section * SECTION_SHARDS).min(self.logs.len()) as Shard;
        first_shard(sections.start)..first_shard(sections.end)
    }

    /// The sections that have any of some shards.
    fn sections_of(&self, shards: &Range<Shard>) -> Range<usize> {
        shards.start as usize / SECTION_SHARDS..(shards.end as usize).min(self.logs.len()).div_ceil(SECTION_SHARDS)
    }

    fn lines_of(&self, shards: Range<Shard>) -> usize {
        shards.map(|shard| self.logs[shard as usize].entries().len()).sum()
    }

    /// Drops a log that contradicts what was saved.
    pub fn discard(&mut self, shard: Shard) {
        self.edit(shard, std::mem::take);
        self.untrue.insert(shard as usize / SECTION_SHARDS);
    }

    /// What the job has to know of the logs that have changed, given the number of saved rounds.
    pub fn take_reports(&mut self, saved: Round) -> Vec<CopyReport> {
        let report = |shard: Shard| {
            let log = &mut self.logs[shard as usize];
            let report = log.report(self.run.shard(shard), saved);
            log.reported = Some(log.next);
            report
        };
        std::mem::take(&mut self.changed).into_iter().map(report).collect()
    }

    pub fn due(&self) -> Option<Duration> {
        let has_work = match self.phase {
            Phase::Unlisted | Phase::Reading { .. } => self.requests.is_empty(),
            Phase::Idle => !self.unwritten.is_empty() || !self.untrue.is_empty(),
            Phase::Writing { .. } | Phase::Merging => false,
        };
        let gathered_at = self
            .gathered_at
            .filter(|_| self.awaited_shards > 0 && self.untrue.is_empty() && self.is_open())
            .unwrap_or_default();
        has_work.then_some(self.resume_at.max(gathered_at))
    }

    /// Whether the open round could not become durable for want of this shard's line.
    fn is_awaited(&self, shard: Shard) -> bool {
        let lines = (shard, self.open_round, false)..=(shard, Round::MAX, true);
        self.logs[shard as usize].next <= self.open_round && self.unwritten.range(lines).next().is_none()
    }

    fn count_awaited_shards(&mut self) {
        self.open_round = self.logs.iter().map(|log| log.next).min().unwrap_or(0);
        self.awaited_shards = (0..self.logs.len() as Shard).filter(|&shard| self.is_awaited(shard)).count();
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if !self.unwritten.is_empty() {
            self.gathered_at.get_or_insert(cx.now + self.gathering_time);
        }
        if self.due().is_none_or(|due| cx.now < due) {
            return;
        }
        if self.is_open() {
            return self.write_page(cx);
        }
        match self.results_folder.clone() {
            _ if matches!(self.phase, Phase::Reading { .. }) => self.read_on(cx),
            Some(folder) => self.ask(cx, Request::ListResults, StoreOp::List(folder)),
            None => self.ask(cx, Request::ListPages, StoreOp::List(index_folder(self.run))),
        }
    }

    fn ask(&mut self, cx: &mut Context, request: Request, op: StoreOp) {
        self.requests.insert(cx.store.ask(op), request);
    }

    fn page_path(&self, number: u64) -> String {
        format!("{}/{}", index_folder(self.run), page_name(number))
    }

    fn read_page(&mut self, cx: &mut Context, number: u64) {
        self.ask(cx, Request::ReadPage(number), StoreOp::Get(self.page_path(number), None));
    }

    /// The sections that the next page is to be whole for.
    fn next_sections(&mut self) -> Range<usize> {
        let (pages, lines) = (self.next_page - self.last_renewal.0, self.last_renewal.1);
        if self.aged.is_empty() && (pages >= PAGES_MAX || (pages >= PAGES_MIN && 2 * self.lines_since >= lines)) {
            self.aged.extend(0..self.first_pages.len());
        }
        let Some(&first) = self.untrue.first().or(self.aged.first()) else { return 0..0 };
        let (mut end, mut lines) = (first, 0);
        while end < self.first_pages.len() && lines < LINES_MAX {
            lines += self.lines_of(self.shards_of(end..end + 1));
            end += 1;
        }
        first..end
    }

    fn write_page(&mut self, cx: &mut Context) {
        let taken = std::iter::from_fn(|| self.unwritten.pop_first()).take(LINES_MAX);
        let mut lines: Vec<Indexed> = taken.map(|(_, line)| line).collect();
        self.gathered_at.take_if(|_| self.unwritten.is_empty());
        lines.retain(|line| self.lacks(line));
        if lines.is_empty() && self.untrue.is_empty() {
            return;
        }
        let sections = self.next_sections();
        self.untrue.retain(|section| !sections.contains(section));
        let mut page = Page { whole_for: self.shards_of(sections.clone()), lines: Vec::new() };
        for shard in page.whole_for.clone() {
            let entries = self.logs[shard as usize].entries();
            page.lines.extend(entries.map(|(head, span)| Indexed { shard, head: head.clone(), span: *span }));
        }
        page.lines.extend(lines.iter().cloned());
        self.ask(cx, Request::WritePage, StoreOp::Create(self.page_path(self.next_page), page.encode()));
        self.phase = Phase::Writing { lines, sections };
        // A store that answers at once would otherwise get a page for every report.
        self.resume_at = cx.now + cx.config.heartbeat / 50;
    }

    fn insert(&mut self, lines: Vec<Indexed>) {
        for line in lines {
            if self.lacks(&line) {
                self.lines_since += 1;
                self.changed.insert(line.shard);
                self.may_have_idle_packs |= line.head.kind.is_folded();
                let of = self.run.shard(line.shard);
                self.edit(line.shard, |log| log.insert(of, line.head, line.span));
            }
        }
    }

    pub fn store_done(&mut self, cx: &mut Context, op: u64, outcome: &StoreOutcome) {
        let Some(request) = self.requests.remove(&op) else { return };
        if outcome.is_err() {
            self.resume_at = cx.now + cx.config.heartbeat;
        }
        match (request, outcome) {
            (Request::ListResults, Ok(StoreReply::Names(names))) => {
                names.iter().filter_map(|name| name.parse().ok()).for_each(|shard| self.note_result(shard));
                self.results_folder = None;
            }
            (Request::ListPages, Ok(StoreReply::Names(names))) => {
                let numbers: BTreeSet<u64> = names.iter().filter_map(|name| name.parse().ok()).collect();
                self.oldest_page = numbers.first().copied().unwrap_or(0);
                self.next_page = numbers.last().map_or(0, |last| last + 1);
                self.first_pages.fill(self.oldest_page);
                let largest_bytes = USUAL_LINE_BYTES * self.logs.len().min(LINES_MAX);
                self.phase = Phase::Reading { unread: numbers, arrived: BTreeMap::new(), largest_bytes };
            }
            (Request::ListPacks, Ok(StoreReply::Names(names))) => self.find_idle_packs(names),
            (Request::ListResults | Request::ListPages | Request::ListPacks, _) => {}
            (Request::ReadPage(number), _) => self.was_read(number, outcome),
            (Request::WritePage, _) => self.was_written(cx, outcome),
        }
        self.read_on(cx);
        if self.is_open() {
            self.count_awaited_shards();
        }
    }

    /// Takes in the pages whose turn has come, and asks for the next. Opens the index after the last.
    fn read_on(&mut self, cx: &mut Context) {
        while let Phase::Reading { unread, arrived, largest_bytes } = &mut self.phase {
            let asked = self.requests.values().filter_map(|request| match request {
                Request::ReadPage(number) => Some(number),
                _ => None,
            });
            let first_lacking = asked.chain(unread.first()).min().copied();
            let at_once = (BYTES_READ_AT_ONCE / *largest_bytes).min(PAGES_READ_AT_ONCE);
            let may_ask = self.requests.is_empty() || self.requests.len() + arrived.len() < at_once;
            if let Some(next) = arrived.first_entry().filter(|it| first_lacking.is_none_or(|first| *it.key() < first)) {
                let (number, content) = next.remove_entry();
                self.take_in(number, content.and_then(|bytes| Page::decode(&bytes)).unwrap_or_default());
            } else if first_lacking.is_none() {
                let oldest = self.first_pages.iter().copied().min().unwrap_or(0);
                self.note_renewal(oldest);
                // The last leader may have been in the middle of going round.
                if self.first_pages.iter().any(|&page| page > oldest) {
                    self.aged = (0..self.first_pages.len()).filter(|&it| self.first_pages[it] == oldest).collect();
                }
                self.phase = Phase::Idle;
            } else if may_ask
                && cx.now >= self.resume_at
                && let Some(number) = unread.pop_first()
            {
                self.read_page(cx, number);
            } else {
                return;
            }
        }
    }

    fn take_in(&mut self, number: u64, page: Page) {
        let sections = self.sections_of(&page.whole_for);
        for shard in self.shards_of(sections.clone()) {
            self.edit(shard, std::mem::take);
        }
        sections.for_each(|section| self.first_pages[section] = number);
        self.insert(page.lines);
    }

    fn note_renewal(&mut self, page: u64) {
        (self.last_renewal, self.lines_since) = ((page, self.lines_of(0..self.logs.len() as Shard)), 0);
    }

    fn was_read(&mut self, number: u64, outcome: &StoreOutcome) {
        let content = match outcome {
            Ok(StoreReply::Data(bytes)) => Some(bytes.clone()),
            _ => None,
        };
        match &mut self.phase {
            // An error says nothing of what a page holds, so the index is not used without it.
            Phase::Reading { unread, .. } if outcome.is_err() => _ = unread.insert(number),
            Phase::Reading { arrived, largest_bytes, .. } => {
                *largest_bytes = content.as_ref().map_or(0, Bytes::len).max(*largest_bytes);
                arrived.insert(number, content);
            }
            // The next write is refused too, and the page is then read again.
            _ if outcome.is_err() => self.phase = Phase::Idle,
            _ => {
                // One that is damaged may have been whole for any shards.
                let page = content.and_then(|bytes| Page::decode(&bytes));
                let Page { whole_for, lines } = page.unwrap_or(Page { whole_for: 0..Shard::MAX, lines: Vec::new() });
                self.untrue.extend(self.sections_of(&whole_for));
                self.insert(lines);
                (self.next_page, self.phase) = (number + 1, Phase::Idle);
            }
        }
    }

    fn was_written(&mut self, cx: &mut Context, outcome: &StoreOutcome) {
        let Phase::Writing { lines, sections } = std::mem::replace(&mut self.phase, Phase::Idle) else {
            unreachable!("one page is written at a time")
        };
        if *outcome != Ok(StoreReply::Done) {
            self.untrue.extend(sections);
            lines.into_iter().for_each(|line| self.add(line));
            if outcome.is_ok() {
                self.phase = Phase::Merging;
                self.read_page(cx, self.next_page);
            }
            return;
        }
        self.insert(lines);
        let number = self.next_page;
        self.next_page += 1;
        if sections.is_empty() {
            return;
        }
        let has_gone_round = sections.len() == self.first_pages.len() || !self.aged.is_empty();
        self.aged.retain(|section| !sections.contains(section));
        self.first_pages[sections].fill(number);
        let needed = self.first_pages.iter().copied().min().unwrap_or(number);
        let replaced = std::mem::replace(&mut self.oldest_page, needed)..needed;
        self.garbage.push((index_folder(self.run), replaced.map(page_name).collect()));
        if has_gone_round && self.aged.is_empty() {
            self.note_renewal(number);
            if std::mem::take(&mut self.may_have_idle_packs) {
                self.ask(cx, Request::ListPacks, StoreOp::List(packs_folder(self.run)));
            }
        }
    }

    /// A pack that no line names may be one of which the leader has yet to hear. Its name tells whether that could matter.
    fn find_idle_packs(&mut self, names: &[String]) {
        let spans = self.logs.iter().flat_map(|log| log.entries()).filter_map(|(_, span)| *span);
        let named: BTreeSet<Pack> = spans.map(|span| span.pack).collect();
        let complete = self.logs.iter().map(|log| log.next).min().unwrap_or(0);
        let is_idle = |pack: Pack| match pack {
            _ if named.contains(&pack) => false,
            Pack::Entries { last_round, .. } => last_round < complete,
            Pack::Base { shard, round } => self.logs.get(shard as usize).is_some_and(|log| log.folded() > round + 1),
        };
        let idle = names.iter().filter(|name| Pack::named(name).is_some_and(is_idle));
        self.garbage.push((packs_folder(self.run), idle.cloned().collect()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Config, JobId, Mode, Profile};
    use crate::codec::mix;
    use crate::job::entry::{Head, Kind, Mark};
    use crate::runtime::driver::Output;

    const RUN: RunId = RunId { job: JobId(1), attempt: 0 };
    const SHARDS: Shard = 20_000;

    /// Lets an index do all that it has to. One request in five fails, half of those after taking effect.
    fn settle(cx: &mut Context, index: &mut Index, pages: &mut BTreeMap<String, Bytes>) {
        while index.due().is_some() || !index.requests.is_empty() {
            cx.now += Duration::from_secs(1);
            index.flush(cx);
            cx.store.flush(&cx.config, cx.now, &mut cx.outputs);
            while let Some(Output::Store(number, op)) = cx.outputs.pop_back() {
                let lot = mix(number, 1) % 10;
                let reply = match op {
                    StoreOp::Create(name, _) if pages.contains_key(&name) || lot == 0 => StoreReply::Exists,
                    StoreOp::Create(name, page) => {
                        pages.insert(name, page).map_or(StoreReply::Done, |_| unreachable!())
                    }
                    StoreOp::Get(name, _) => pages.get(&name).cloned().map_or(StoreReply::Missing, StoreReply::Data),
                    _ => StoreReply::Names(pages.keys().filter_map(|it| Some(it.rsplit_once('/')?.1.into())).collect()),
                };
                let outcome = if lot < 2 { Err("it fails".into()) } else { Ok(reply) };
                cx.store.done(&cx.config, cx.now, (number, outcome), 0, &mut cx.outputs);
            }
            while let Some((op, outcome)) = cx.store.outcomes.pop_front() {
                index.store_done(cx, op, &outcome);
            }
        }
        for (folder, names) in index.garbage.drain(..) {
            names.iter().for_each(|name| _ = pages.remove(&format!("{folder}/{name}")));
        }
    }

    /// FL5.
    #[test]
    fn no_page_grows_with_the_index_and_each_successor_finds_all_lines() {
        let mut cx = Context::new(Config::new(Profile::default(), Mode::Cluster { replicas: 3 }, 1));
        cx.store.id = Some(7);
        let new_index = || Index::new(RUN, SHARDS, None, Duration::ZERO);
        let span = |round| Span { pack: Pack::Entries { last_round: round, nonce: 0 }, offset: 0, length: 1 };
        let lines = |index: &Index| Vec::from_iter(index.logs.iter().map(|log| (log.next, log.entries().len())));
        let (mut index, mut pages) = (new_index(), BTreeMap::new());
        for round in 0..16 {
            for shard in 0..SHARDS {
                let head = Head { since: round, round, kind: Kind::Plain, parent: 0, mark: Mark::default() };
                index.add(Indexed { shard, head, span: Some(span(round)) });
            }
            settle(&mut cx, &mut index, &mut pages);
            if round % 5 == 0 {
                assert!(index.lose(1000 * round + 7, span(round)));
                settle(&mut cx, &mut index, &mut pages);
                let predecessor = std::mem::replace(&mut index, new_index());
                settle(&mut cx, &mut index, &mut pages);
                assert!(lines(&index) == lines(&predecessor), "in round {round}");
            }
        }
        let most = pages.values().map(|page| Page::decode(page).unwrap().lines.len()).max();
        assert!(most <= Some(2 * LINES_MAX + 16 * SECTION_SHARDS), "{most:?}");
        assert!(!pages.contains_key(&index.page_path(0)) && index.logs[0].next == 16);
    }
}
