//! What a publisher knows of the parts that others have stored, and leaves to its successor.
//!
//! Without a receipt, a part takes a request of its own before the commit. So they are saved in *pages* as they arrive.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use seamline_io::OutputError;
use seamline_store::Place;
use serde::{Deserialize, Serialize};

use super::{Draft, Part};
use crate::files::Files;
use crate::layout::suffixed;
use crate::nonce;
use crate::storage::{Detail, each};

/// The folder of the pages in a draft.
const PAGES: &str = "receipts";

/// A page is due once it has so many items.
const PAGE_ITEMS: usize = if cfg!(test) { 2 } else { 1024 };

/// What the writer of some parts knows of them. Each item saves their publisher a request.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Receipts {
    /// The tags that placed chunks were given, by the suffixes of their parts.
    pub(crate) chunks: Files,
    /// The [first bytes](Draft::heads) of extras, by their suffixes.
    pub(crate) heads: BTreeMap<String, Bytes>,
}

impl Receipts {
    fn extend(&mut self, more: Receipts) {
        self.chunks.extend(more.chunks);
        self.heads.extend(more.heads);
    }
}

impl Draft {
    /// Those that it has for some parts.
    pub fn receipts_for(&self, parts: &[Part]) -> Receipts {
        let Receipts { chunks, heads } = &*self.receipts.lock().unwrap();
        let with_tag = |suffix: String| chunks.get(&suffix).map(|file| (suffix, file.clone()));
        let with_head = |suffix: String| heads.get(&suffix).map(|head| (suffix, head.clone()));
        Receipts {
            chunks: parts.iter().filter_map(Part::inner_suffix).filter_map(with_tag).collect(),
            heads: parts.iter().map(Part::suffix).filter_map(with_head).collect(),
        }
    }

    /// Takes those of another process that writes under its claim. Now and then it gives a page to [save](Draft::save).
    pub fn note(&self, more: Receipts) -> Option<Receipts> {
        self.receipts.lock().unwrap().extend(more.clone());
        let mut page = matches!(self.log.place(), Place::Url(_)).then(|| self.unsaved_receipts.lock().unwrap())?;
        page.extend(more);
        (page.chunks.len() + page.heads.len() >= PAGE_ITEMS).then(|| std::mem::take(&mut *page))
    }

    /// Leaves a page to any process that goes on under its claim.
    pub fn save(&self, page: &Receipts) -> Result<(), OutputError> {
        let (place, content) = (self.pages().join(&nonce()), postcard::to_stdvec(page).expect("it is plain data"));
        self.write(|| self.log.storage.put(self.id(), &place, &mut &*content, content.len() as u64)).map(drop)
    }

    /// Takes those that earlier processes have saved. A page that is gone or damaged costs only time.
    pub(super) fn load_receipts(&self) -> io::Result<()> {
        let (storage, folder) = (&self.log.storage, self.pages());
        let load = |name: &String| {
            let page = storage.read(&suffixed(&folder, name))?.and_then(|content| postcard::from_bytes(&content).ok());
            self.receipts.lock().unwrap().extend(page.unwrap_or_default());
            Ok(())
        };
        let pages = if let Place::Url(_) = folder { storage.files(&folder, Detail::Sizes)? } else { Files::new() };
        each(storage.width(), pages.into_keys(), load).map(drop)
    }

    fn pages(&self) -> Place {
        self.log.layout.draft(self.id()).join(PAGES)
    }
}
