//! Lets the outputs of one command, such as a map and its confidence, all be published though it is killed between them.
//!
//! Each has a log of its own, so they cannot be committed at once. Before the first commit, the writer leaves an *intent*
//! in the draft of each other output. Once the commit before it is there, anybody may make its own.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use seamline_io::OutputError;
use seamline_store::Place;
use serde::{Deserialize, Serialize};

use crate::draft::{Contents, Draft, Terms};
use crate::files;
use crate::log::{Claim, Log, Standing};
use crate::state::{DraftId, Entry, Reference};
use crate::storage::{Detail, unless_denied};

/// A command has no more outputs before a map. Those of two commands could name each other.
const EARLIER_OUTPUTS_MAX: usize = 2;

#[derive(Serialize, Deserialize)]
struct Intent<C> {
    /// The output that is committed just before it.
    first: Reference,
    own: Entry,
    source: String,
    overwrite: bool,
    /// The stamp of the map that the writer had found it could replace.
    replaced: String,
    contents: C,
    metadata: BTreeMap<String, Vec<u8>>,
}

impl Entry {
    fn of(draft: &Draft) -> Entry {
        Entry { draft: draft.ticket().draft, seen: draft.ticket().seen }
    }

    fn claim(self) -> Claim {
        Claim { draft: self.draft, seen: self.seen, is_from_an_intent: true, ..Claim::default() }
    }
}

impl Reference {
    pub(crate) fn log(&self) -> Option<Log> {
        Log::unread(Path::new(&self.0)).ok()
    }

    pub(crate) fn claim(&self) -> Claim {
        self.1.claim()
    }
}

impl Draft {
    /// By this, the log of another output can name it.
    pub fn reference(&self) -> Reference {
        Reference(self.log.place().to_string(), Entry::of(self))
    }

    /// Says that a command will commit these contents once it has committed another draft.
    pub fn intend(&self, contents: &Contents, first: &Draft) -> Result<(), OutputError> {
        let (log, own) = (&self.log, Entry::of(self));
        let write = || {
            let (Standing::Open, state) = log.trace(self.ticket())? else { return Ok(()) };
            let text = serde_json::to_vec(&Intent {
                first: first.reference(),
                own,
                source: self.source.clone(),
                overwrite: self.terms.overwrite,
                replaced: files::stamps(&log.shown(&state, Detail::Sizes)?).map,
                contents,
                metadata: contents.metadata.iter().map(|(suffix, it)| (suffix.clone(), it.to_vec())).collect(),
            })?;
            log.storage.put(own.draft, &log.intent_of(own.draft), &mut &*text, text.len() as u64)
        };
        match write() {
            // If the claim has ended meanwhile, the commit says how.
            Err(cause) if self.standing()? == Standing::Open => Err(log.failed(cause)),
            _ => Ok(()),
        }
    }
}

impl Log {
    fn intent_of(&self, draft: DraftId) -> Place {
        self.layout.draft(draft).join("intent.json")
    }

    /// [Finishes the install](Log::finish_install) that a killed writer has left, and the commit that it has left undone,
    /// or its undoing of a companion.
    pub fn finish_commit(&self) -> Result<Log, OutputError> {
        self.finish_after(EARLIER_OUTPUTS_MAX)?.without_orphan()
    }

    fn finish_after(&self, earlier_outputs: usize) -> Result<Log, OutputError> {
        let failed = |cause| self.failed(cause);
        let log = self.finish_install()?;
        let Some(before_those) = earlier_outputs.checked_sub(1) else { return Ok(log) };
        let names = unless_denied(self.storage.entries(&self.layout.drafts())).map_err(failed)?;
        let mut drafts = Vec::from_iter(names.iter().filter_map(|name| DraftId::parse(name)));
        drafts.sort();
        for &draft in drafts.iter().rev().filter(|&&draft| !log.tail.has_ended(draft)) {
            let Some((draft, contents)) = unless_denied(log.due(draft, before_those)).map_err(failed)? else {
                continue;
            };
            return match draft.commit(&contents, &|_| Ok(())) {
                Ok(_) | Err(OutputError::Overtaken { .. } | OutputError::Unusable(_)) => {
                    log.reread().map_err(failed)?.finish_install()
                }
                Err(error) => Err(error),
            };
        }
        Ok(log)
    }

    /// What a draft's writer had meant to commit, if the time for that has come.
    fn due(&self, draft: DraftId, before_those: usize) -> io::Result<Option<(Draft, Contents)>> {
        let text = self.storage.read(&self.intent_of(draft))?.unwrap_or_default();
        let Ok(intent) = serde_json::from_slice::<Intent<Contents>>(&text) else { return Ok(None) };
        let Some(first) = intent.first.log() else { return Ok(None) };
        let is_possible = intent.own.draft == draft
            && intent.is_sound()
            && files::stamps(&self.shown(&self.tail, Detail::Sizes)?).map == intent.replaced;
        if !is_possible {
            return Ok(None);
        }
        first.reread()?.finish_after(before_those).map_err(io::Error::other)?;
        let is_due = first.trace(&intent.first.claim())?.0 == Standing::Published;
        let mut draft = Draft::new(self.clone(), Terms { overwrite: intent.overwrite, ..Terms::default() });
        draft.resume(intent.own.claim());
        draft.source = intent.source;
        let metadata = intent.metadata.into_iter().map(|(suffix, content)| (suffix, content.into())).collect();
        Ok(is_due.then_some((draft, Contents { metadata, ..intent.contents })))
    }
}

impl Intent<Contents> {
    fn is_sound(&self) -> bool {
        self.metadata.keys().all(|it| files::is_suffix(it))
            && self.contents.parts.iter().all(|part| files::is_suffix(&part.suffix()))
            && self.source.bytes().all(|byte| byte.is_ascii_alphanumeric())
    }
}
