//! The index of one run's logs in the store: which entries there are, and where.
//!
//! It is a row of numbered pages. Each is created only if its number is free, and holds what runners have stored since
//! the last. Now and then a page is *whole*, and the earlier ones can go. So a new leader reads a few objects, and asks no
//! node. If a number turns out to be taken, by a deposed leader or by a write that seemed to fail, that page is read.
//! Whatever any leader has written is true, so the two are simply merged.
//!
//! The logs in memory have only what is in pages that the store has confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_model::Round;

use crate::job::objects::{Indexed, Pack, Page, Span, index_folder, packs_folder, page_name};
use crate::job::plan::{RunId, Shard, ShardId};
use crate::job::result::ShardSet;
use crate::log::replica::{LogCopy, key};
use crate::runtime::context::Context;
use crate::runtime::driver::{StoreOp, StoreReply};
use crate::runtime::store::StoreOutcome;
use crate::transport::message::CopyReport;

/// A page is whole once the pages since the last whole one are so many, or are fewer and have half as many lines as that.
const PAGES_MAX: u64 = 256;
const PAGES_MIN: u64 = 16;
const PAGES_READ_AT_ONCE: usize = 48;

pub type StoredLog = LogCopy<Option<Span>>;

enum Phase {
    Unlisted,
    /// Pages are read from the newest back to a whole one, many at a time.
    Reading {
        unread: Vec<u64>,
        pages: BTreeMap<u64, Page>,
    },
    Idle,
    /// The next page is on its way with these new lines, and may be whole.
    Writing {
        lines: Vec<Indexed>,
        is_whole: bool,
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
    /// `oldest_page <= last_whole_page <= next_page`
    oldest_page: u64,
    last_whole_page: u64,
    next_page: u64,
    lines_in_whole_page: usize,
    lines_since: usize,
    /// The pages have a line that is no longer true, or the last whole one is not known to have all that is here.
    needs_whole_page: bool,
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
            oldest_page: 0,
            last_whole_page: 0,
            next_page: 0,
            lines_in_whole_page: 0,
            lines_since: 0,
            needs_whole_page: false,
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
        self.needs_whole_page = true;
        self.logs[shard as usize].lose(of, key)
    }

    /// Drops a log that contradicts what was saved.
    pub fn discard(&mut self, shard: Shard) {
        self.logs[shard as usize] = StoredLog::default();
        self.needs_whole_page = true;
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
            Phase::Unlisted => self.requests.is_empty(),
            Phase::Idle => !self.unwritten.is_empty() || self.needs_whole_page,
            Phase::Reading { .. } | Phase::Writing { .. } | Phase::Merging => false,
        };
        let gathered_at =
            self.gathered_at.filter(|_| self.awaited_shards > 0 && !self.needs_whole_page).unwrap_or_default();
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

    fn write_page(&mut self, cx: &mut Context) {
        self.gathered_at = None;
        let mut lines: Vec<Indexed> = std::mem::take(&mut self.unwritten).into_values().collect();
        lines.retain(|line| self.lacks(line));
        if lines.is_empty() && !self.needs_whole_page {
            return;
        }
        let pages = self.next_page - self.last_whole_page;
        let is_long = pages >= PAGES_MAX || (pages >= PAGES_MIN && 2 * self.lines_since >= self.lines_in_whole_page);
        let mut page = Page { is_whole: std::mem::take(&mut self.needs_whole_page) || is_long, lines: Vec::new() };
        for (shard, log) in (0..).zip(&self.logs).filter(|_| page.is_whole) {
            page.lines.extend(log.entries().map(|(head, span)| Indexed { shard, head: head.clone(), span: *span }));
        }
        page.lines.extend(lines.iter().cloned());
        self.ask(cx, Request::WritePage, StoreOp::Create(self.page_path(self.next_page), page.encode()));
        self.phase = Phase::Writing { lines, is_whole: page.is_whole };
        // A store that answers at once would otherwise get a page for every report.
        self.resume_at = cx.now + cx.config.heartbeat / 50;
    }

    fn insert(&mut self, lines: Vec<Indexed>) {
        for line in lines {
            if self.lacks(&line) {
                self.lines_since += 1;
                self.changed.insert(line.shard);
                self.may_have_idle_packs |= line.head.kind.is_folded();
                self.logs[line.shard as usize].insert(self.run.shard(line.shard), line.head, line.span);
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
                self.phase = Phase::Reading { unread: numbers.into_iter().collect(), pages: BTreeMap::new() };
            }
            (Request::ListPacks, Ok(StoreReply::Names(names))) => self.find_idle_packs(names),
            (Request::ListResults | Request::ListPages | Request::ListPacks, _) => {}
            (Request::ReadPage(number), _) => self.was_read(number, outcome),
            (Request::WritePage, _) => self.was_written(cx, outcome),
        }
        if self.requests.is_empty() {
            self.read_on(cx);
        }
        self.count_awaited_shards();
    }

    /// Asks for the next pages, or opens the index if it has enough.
    fn read_on(&mut self, cx: &mut Context) {
        let Phase::Reading { unread, pages } = &mut self.phase else { return };
        let whole = pages.iter().rfind(|(_, page)| page.is_whole).map(|(&number, _)| number);
        if whole.is_none() && !unread.is_empty() {
            let newest = unread.split_off(unread.len().saturating_sub(PAGES_READ_AT_ONCE));
            return newest.into_iter().for_each(|number| self.read_page(cx, number));
        }
        self.last_whole_page = whole.unwrap_or(self.oldest_page);
        for page in pages.split_off(&self.last_whole_page).into_values() {
            self.insert(page.lines);
        }
        self.lines_in_whole_page = std::mem::take(&mut self.lines_since);
        self.phase = Phase::Idle;
    }

    fn was_read(&mut self, number: u64, outcome: &StoreOutcome) {
        let page = match outcome {
            Ok(StoreReply::Data(bytes)) => Page::decode(bytes),
            _ => None,
        };
        match &mut self.phase {
            // An error says nothing of what a page holds, so the index is not used without it.
            Phase::Reading { .. } if outcome.is_err() => {
                self.requests.clear();
                self.phase = Phase::Unlisted;
            }
            Phase::Reading { pages, .. } => pages.extend(page.map(|page| (number, page))),
            // The next write is refused too, and the page is then read again.
            _ if outcome.is_err() => self.phase = Phase::Idle,
            _ => {
                self.needs_whole_page |= page.as_ref().is_none_or(|page| page.is_whole);
                self.insert(page.unwrap_or_default().lines);
                (self.next_page, self.phase) = (number + 1, Phase::Idle);
            }
        }
    }

    fn was_written(&mut self, cx: &mut Context, outcome: &StoreOutcome) {
        let Phase::Writing { lines, is_whole } = std::mem::replace(&mut self.phase, Phase::Idle) else {
            unreachable!("one page is written at a time")
        };
        if *outcome != Ok(StoreReply::Done) {
            self.needs_whole_page |= is_whole;
            lines.into_iter().for_each(|line| self.add(line));
            if outcome.is_ok() {
                self.phase = Phase::Merging;
                self.read_page(cx, self.next_page);
            }
            return;
        }
        self.insert(lines);
        self.next_page += 1;
        if is_whole {
            self.last_whole_page = self.next_page - 1;
            let replaced = std::mem::replace(&mut self.oldest_page, self.last_whole_page)..self.last_whole_page;
            self.garbage.push((index_folder(self.run), replaced.map(page_name).collect()));
            (self.lines_in_whole_page, self.lines_since) = (self.logs.iter().map(|it| it.entries().count()).sum(), 0);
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
