//! The [arbiter](seamline_protocol::Attestation) in the cluster's store.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use seamline_protocol::{ArbiterStep, Attestation, Attested, ClusterIdentity, Ruling, STORE_ID};
use seamline_store::StateFolder;

use crate::reserve::Reserve;

/// Only a rival leader, or a late request of this one's, makes a write fail. Each does so once.
const TRIES_MAX: usize = 8;

const FOLDER: &str = "arbiters";

/// An object's content and its tag.
type Object = (Bytes, String);

/// Its calls block.
pub(crate) struct Arbiter {
    folder: StateFolder,
    pub reserve: Arc<Reserve>,
    /// See [`Attested::owner`].
    owner: String,
    /// What this node last wrote, and under which name. It saves the next write a read.
    written: Mutex<Option<(String, Object)>>,
    heeds_conditions: AtomicBool,
}

/// Clusters may share a store.
fn name_of(cluster: &ClusterIdentity) -> String {
    format!("{FOLDER}/{:016x}", cluster.origin)
}

fn unreadable(name: &str, content: &[u8]) -> io::Error {
    if Attested::has_later_format(content) {
        return io::Error::other(format!("a later release of Seamline has written its {name}; upgrade this node"));
    }
    io::Error::other(format!("its {name} is damaged; delete that"))
}

/// Says why a cluster could not be given this store.
pub fn check_store(store: &str) -> Result<(), String> {
    let arbiter = Arbiter::new(store, String::new());
    arbiter.check_conditions().and_then(|()| arbiter.folder.list(FOLDER)).map(drop).map_err(|it| arbiter.explain(&it))
}

impl Arbiter {
    pub fn new(store: &str, owner: String) -> Arbiter {
        Arbiter {
            folder: StateFolder::under(store),
            reserve: Reserve::of(store),
            owner,
            written: Mutex::default(),
            heeds_conditions: false.into(),
        }
    }

    /// Carries out an attestation. The error is for people.
    pub fn attest(&self, mut attestation: Attestation) -> Result<Ruling, String> {
        attestation.set_owner(self.owner.clone());
        self.take_steps(&attestation).map_err(|error| self.explain(&error))
    }

    /// The content of this cluster's arbiter.
    pub fn content(&self, cluster: &ClusterIdentity) -> Result<Option<Attested>, String> {
        self.read(&name_of(cluster))
    }

    fn read(&self, name: &str) -> Result<Option<Attested>, String> {
        let open = |(content, _): Object| Attested::open(&content).ok_or_else(|| unreadable(name, &content));
        self.folder.get(name).and_then(|found| found.map(open).transpose()).map_err(|error| self.explain(&error))
    }

    /// The identity of the one cluster in the store that has this node's credentials and `--cluster-id`.
    pub fn find_own_cluster(&self) -> Result<ClusterIdentity, String> {
        let mut found = Vec::new();
        for (name, _) in self.folder.list(FOLDER).map_err(|error| self.explain(&error))? {
            if u64::from_str_radix(&name, 16).is_ok() {
                found.extend(self.read(&format!("{FOLDER}/{name}"))?);
            }
        }
        found.retain(|it| it.owner.as_ref() == Some(&self.owner));
        let (url, names) = (self.folder.url(), Vec::from_iter(found.iter().map(|it| name_of(it.cluster()))).join(", "));
        match &found[..] {
            [own] => Ok(own.cluster().clone()),
            [] => Err(format!("{url} has none with this node's credentials and --cluster-id")),
            _ => Err(format!(
                "{url} has several with this node's credentials and --cluster-id ({names}); move those objects \
                 elsewhere, all but that of the cluster that you want"
            )),
        }
    }

    fn explain(&self, error: &io::Error) -> String {
        format!("the store {} cannot be used: {error}", self.folder.url())
    }

    /// Tries, once, both kinds of write that the store must refuse.
    pub fn check_conditions(&self) -> io::Result<()> {
        if !self.heeds_conditions.load(Relaxed) {
            let write = |expected| self.folder.put_if("arbiters/trial", Bytes::new(), expected);
            write(None)?;
            if write(None)?.is_some() || write(Some(&"0".repeat(32)))?.is_some() {
                return Err(io::Error::other("it ignores the conditions of writes (If-Match and If-None-Match)"));
            }
            self.heeds_conditions.store(true, Relaxed);
        }
        Ok(())
    }

    fn take_steps(&self, attestation: &Attestation) -> io::Result<Ruling> {
        let name = name_of(attestation.cluster());
        let written = self.written.lock().unwrap().clone().filter(|(of, _)| *of == name).map(|(_, object)| object);
        // A write checks what is remembered. An answer would not.
        let mut remembered =
            written.filter(|(content, _)| matches!(attestation.step(Some(content)), ArbiterStep::Write(..)));
        for _ in 0..TRIES_MAX {
            let found = if remembered.is_some() { remembered.take() } else { self.folder.get(&name)? };
            if found.is_none() {
                let id = self.folder.get(STORE_ID)?.map(|(content, _)| content);
                attestation.check_store(id.as_deref()).map_err(io::Error::other)?;
            }
            let (content, tag) = found.unzip();
            match attestation.step(content.as_deref()) {
                ArbiterStep::Answer(ruling) => return Ok(ruling),
                ArbiterStep::Damaged => return Err(unreadable(&name, &content.unwrap_or_default())),
                ArbiterStep::Write(content, ruling) => {
                    self.reserve.spend(|| self.check_conditions())?;
                    // It may have been deleted meanwhile, which is an error for the condition.
                    *self.written.lock().unwrap() = None;
                    let write = || self.folder.put_if(&name, content.clone(), tag.as_deref());
                    if let Some(tag) = self.reserve.spend(write)? {
                        *self.written.lock().unwrap() = Some((name, (content, tag)));
                        return Ok(ruling);
                    }
                }
            }
        }
        Err(io::Error::other(format!("it refuses every write of {name}")))
    }
}
