//! Where everything that belongs to an output lies.
//!
//! ```text
//! NAME                              OUT, with its sidecars
//! NAME.pieces/DRAFT/                the pieces of a .vrt
//! .seamline/NAME/log/NUMBER.json    the records
//!               /drafts/DRAFT/      the parts that an install moves to OUT
//!               /extras/DRAFT/      the parts that only we read
//!               /originals/DRAFT/   the pieces as they were written, if versions may share them
//!               /kept/N-KEY/NAME    what an install has found at OUT
//!               /installs/          on a disk, the folders through which installers move files
//! ```

use std::ffi::OsString;

use seamline_store::Place;

use crate::state::{Area, DraftId};

/// The folder, beside the outputs, that has their logs.
pub(crate) const HIDDEN: &str = ".seamline";

/// The folder in a draft that all machines write to.
pub(crate) const SHARED: &str = "parts";

/// The name in such a folder of what is to become OUT.
pub(crate) const STAGED: &str = "map";

#[derive(Clone)]
pub(crate) struct Layout {
    /// Without a link at its end.
    pub out: Place,
    /// The symbolic link by which it was named.
    pub link: Option<Place>,
}

impl Layout {
    /// What has OUT's name in another folder. On a disk that need not be text.
    pub fn namesake(&self, folder: &Place) -> Place {
        match (folder, &self.out) {
            (Place::Path(folder), Place::Path(out)) => Place::Path(folder.join(out.file_name().unwrap_or_default())),
            _ => folder.join(&self.out.file_name()),
        }
    }

    pub fn hidden(&self) -> Place {
        self.out.parent().join(HIDDEN)
    }

    fn own(&self, name: &str) -> Place {
        self.namesake(&self.hidden()).join(name)
    }

    pub fn records(&self) -> Place {
        self.own("log")
    }

    pub fn record(&self, number: u64) -> Place {
        self.records().join(&format!("{number:08}.json"))
    }

    pub fn drafts(&self) -> Place {
        self.own("drafts")
    }

    pub fn draft(&self, draft: DraftId) -> Place {
        self.drafts().join(&draft.to_string())
    }

    /// What is to become OUT, in one of a draft's folders.
    pub fn staged(&self, draft: DraftId, source: &str) -> Place {
        self.draft(draft).join(source).join(STAGED)
    }

    pub fn area(&self, area: Area) -> Place {
        match area {
            Area::Pieces => suffixed(&self.out, ".pieces"),
            Area::Extras => self.own("extras"),
            Area::Originals => self.own("originals"),
        }
    }

    /// Those in which this output may have anything.
    pub fn areas(&self) -> &'static [Area] {
        if self.is_mosaic() { &[Area::Pieces, Area::Extras, Area::Originals] } else { &[Area::Extras] }
    }

    pub fn folder(&self, area: Area, draft: DraftId) -> Place {
        self.area(area).join(&draft.to_string())
    }

    /// The folder of a draft's pieces, as the index of a `.vrt` names it.
    pub fn path_of_pieces(&self, draft: DraftId) -> String {
        format!("{}/{draft}", self.area(Area::Pieces).file_name())
    }

    pub fn all_kept(&self) -> Place {
        self.own("kept")
    }

    /// What was OUT. The name is a [`KeptId`](crate::state::KeptId).
    pub fn kept(&self, name: impl ToString) -> Place {
        self.namesake(&self.all_kept().join(&name.to_string()))
    }

    pub fn installs(&self) -> Place {
        self.own("installs")
    }

    pub fn is_zarr(&self) -> bool {
        self.out.file_name().to_ascii_lowercase().ends_with(".zarr")
    }

    pub fn is_mosaic(&self) -> bool {
        self.out.file_name().to_ascii_lowercase().ends_with(".vrt")
    }
}

/// The version that the folder of a kept map or of an installer is for.
pub(crate) fn number_in(name: &str) -> Option<u64> {
    name.split('-').next()?.parse().ok()
}

/// One of the [files](crate::files::Files) of the map at this place.
pub(crate) fn suffixed(map: &Place, suffix: &str) -> Place {
    match map {
        Place::Path(path) => Place::Path(OsString::from_iter([path.as_os_str(), suffix.as_ref()]).into()),
        Place::Url(url) => Place::Url(format!("{url}{suffix}")),
    }
}
