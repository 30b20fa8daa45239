//! The store's part of a node's disk: the charter, the ages, and at most one member's data, log and keys.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::charter::Ticket;
use crate::disk::replace_file;
use crate::trust::Identity;

/// The name under which the charter is saved.
pub const CHARTER: &str = "charter";

/// That of the ages.
pub const AGES: &str = "ages";

/// `DATA/etcd`.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// Opens it under a node's data folder, making it if need be.
    pub fn open(data: &Path) -> io::Result<Folder> {
        let path = data.join("etcd");
        fs::create_dir_all(&path)?;
        Ok(Folder(path))
    }

    /// What was last saved under a name. A damaged file is none: the node will hear it again from the others.
    pub fn load<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        let text = fs::read_to_string(self.0.join(name)).ok()?;
        let (checksum, json) = text.split_once('\n')?;
        (checksum == blake3::hash(json.as_bytes()).to_string()).then(|| serde_json::from_str(json).ok())?
    }

    /// Replaces it, durably and all at once.
    pub fn save(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let json = serde_json::to_string_pretty(value)?;
        let draft = self.0.join(name).with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(format!("{}\n{json}", blake3::hash(json.as_bytes())).as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, self.0.join(name))?;
        File::open(&self.0)?.sync_all()
    }

    /// Where the member that took its seat with this ticket keeps its data.
    pub fn member_data(&self, ticket: Ticket) -> PathBuf {
        self.0.join(format!("seat-{:016x}", ticket.0))
    }

    /// The file of the member's key and certificate, and that of the authority's.
    pub fn identity(&self) -> [PathBuf; 2] {
        ["member.pem", "ca.pem"].map(|name| self.0.join(name))
    }

    /// Writes those two.
    pub fn save_identity(&self, identity: &Identity) -> io::Result<()> {
        let [own, authority] = self.identity();
        replace_file(&own, &identity.own_pem)?;
        replace_file(&authority, &identity.authority_pem)
    }

    /// Where the member's own messages go.
    pub fn member_log(&self) -> PathBuf {
        self.0.join("etcd.log")
    }

    /// The seat whose data is here, if any.
    pub fn seat(&self) -> Option<Ticket> {
        fs::read_dir(&self.0).ok()?.flatten().find_map(|entry| {
            u64::from_str_radix(entry.file_name().to_str()?.strip_prefix("seat-")?, 16).ok().map(Ticket)
        })
    }

    /// Deletes the member's data. It is renamed first, so that a crash cannot leave a part that passes for the whole.
    pub fn wipe(&self) -> io::Result<()> {
        let waste = self.0.join("waste");
        let _ = fs::remove_dir_all(&waste);
        while let Some(ticket) = self.seat() {
            fs::rename(self.member_data(ticket), &waste)?;
            fs::remove_dir_all(&waste)?;
        }
        Ok(())
    }
}
