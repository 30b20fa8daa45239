//! An object store in memory, with the habits of real ones.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use fastrand::Rng;
use seamline_store::{Bucket, Place, Tagged, Upload};

use super::world::Process;

#[derive(Clone, Copy, Debug, Default)]
pub struct Habits {
    pub ignores_conditions_of_puts: bool,
    pub ignores_conditions_of_copies: bool,
    pub ignores_conditions_of_deletions: bool,
    /// As with SSE-KMS. Otherwise the same bytes have the same tag.
    pub has_random_tags: bool,
    /// It loses answers, so that requests are repeated, and fails copies within a `200 OK`.
    pub is_flaky: bool,
    pub copies_by_uploads: bool,
}

#[derive(Clone)]
enum Write {
    Put(Bytes),
    Copy(String),
    Complete(String, Bytes),
    Delete,
}

/// A write, its object, and its condition if it has one.
#[derive(Clone)]
struct Request(Write, String, Option<Option<String>>);

pub struct Server {
    pub habits: Habits,
    pub objects: BTreeMap<String, (Bytes, String)>,
    uploads: BTreeSet<String>,
    past: Vec<Request>,
    late_copies: BTreeMap<String, Option<Process>>,
    random: Rng,
}

/// One process's connection to it.
pub struct Client(pub Arc<Mutex<Server>>, pub Option<Process>);

impl Server {
    pub fn new(habits: Habits, random: Rng) -> Arc<Mutex<Server>> {
        let (objects, uploads, past, late_copies) = Default::default();
        Arc::new(Server { habits, objects, uploads, past, late_copies, random }.into())
    }

    pub fn store(&mut self, key: String, content: Bytes) -> String {
        let tag = if self.habits.has_random_tags {
            self.random.u64(..).to_string()
        } else {
            blake3::hash(&content).to_string()
        };
        self.objects.insert(key, (content, tag.clone()));
        tag
    }

    /// A run of earlier requests arrives again.
    pub fn replay(&mut self) {
        let first = self.random.usize(..=self.past.len());
        for request in Vec::from_iter(self.past[first..].iter().take(self.random.usize(1..20)).cloned()) {
            let _ = self.serve(request);
        }
    }

    /// The kept objects that were copied again after they had been deleted, by a process that cannot remove them: it has lost
    /// that very answer, or has been killed since.
    pub fn ownerless_copies(&self) -> Vec<String> {
        let is_ownerless = |owner: &Option<Process>| owner.as_ref().is_none_or(Process::is_killed);
        self.late_copies.iter().filter(|it| is_ownerless(it.1)).map(|it| it.0.clone()).collect()
    }

    /// `owner` gets the answer.
    fn serve_for(&mut self, owner: Option<Process>, request: Request) -> io::Result<Option<String>> {
        let (key, answer) = (request.1.clone(), self.serve(request)?);
        let was_deleted = || self.past.iter().any(|it| matches!(it.0, Write::Delete) && it.1 == key);
        if answer.is_some() && key.contains("/kept/") && self.objects.contains_key(&key) && was_deleted() {
            self.late_copies.insert(key, owner);
        }
        Ok(answer)
    }

    fn serve(&mut self, Request(write, key, condition): Request) -> io::Result<Option<String>> {
        let (content, is_ignored) = match &write {
            Write::Complete(upload, _) if !self.uploads.contains(upload) => return Err(ErrorKind::NotFound.into()),
            Write::Put(content) | Write::Complete(_, content) => {
                (Some(content.clone()), self.habits.ignores_conditions_of_puts)
            }
            Write::Copy(source) => (
                Some(self.objects.get(source).ok_or(ErrorKind::NotFound)?.0.clone()),
                self.habits.ignores_conditions_of_copies,
            ),
            Write::Delete => (None, self.habits.ignores_conditions_of_deletions),
        };
        match (condition.filter(|_| !is_ignored), self.objects.get(&key).map(|(_, tag)| tag.clone())) {
            (Some(Some(_)), None) if content.is_some() => return Err(ErrorKind::NotFound.into()),
            (Some(expected), found @ Some(_)) if expected != found => return Ok(None),
            _ => {}
        }
        if let Write::Complete(upload, _) = &write {
            self.uploads.remove(upload);
        }
        self.objects.remove(&key);
        Ok(Some(content.map(|content| self.store(key, content)).unwrap_or_default()))
    }
}

impl Client {
    fn server(&self) -> io::Result<MutexGuard<'_, Server>> {
        self.1.iter().try_for_each(Process::before_call)?;
        Ok(self.0.lock().unwrap())
    }

    fn send(&self, write: Write, object: &Place, condition: Option<Option<&str>>) -> io::Result<Option<String>> {
        let request = Request(write, object.to_string(), condition.map(|tag| tag.map(String::from)));
        let mut server = self.server()?;
        server.past.push(request.clone());
        match server.random.u8(..20) {
            _ if !server.habits.is_flaky || request.1.contains(".probes") => {}
            0 => drop(server.serve_for(None, request.clone())),
            1 if matches!(request.0, Write::Copy(_)) => return Err(ErrorKind::Interrupted.into()),
            _ => {}
        }
        server.serve_for(self.1.clone(), request)
    }
}

fn tagged((content, tag): &(Bytes, String)) -> Tagged {
    Tagged { size: content.len() as u64, tag: tag.clone() }
}

impl Bucket for Client {
    fn requests_max(&self) -> usize {
        1
    }

    fn head(&self, object: &Place) -> io::Result<Option<Tagged>> {
        Ok(self.server()?.objects.get(&object.to_string()).map(tagged))
    }

    fn get(&self, object: &Place, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let content = self.server()?.objects.get(&object.to_string()).ok_or(ErrorKind::NotFound)?.0.clone();
        Ok(range.map_or(content.clone(), |it| content.slice(it.start as usize..content.len().min(it.end as usize))))
    }

    fn entries(&self, folder: &Place) -> io::Result<Vec<String>> {
        let names = self.list(folder)?.into_iter().map(|(path, _)| path.split('/').next().unwrap().to_owned());
        Ok(names.collect::<BTreeSet<_>>().into_iter().collect())
    }

    fn list(&self, folder: &Place) -> io::Result<Vec<(String, Tagged)>> {
        let (server, prefix) = (self.server()?, format!("{folder}/"));
        Ok(server
            .objects
            .iter()
            .filter_map(|(key, it)| Some((key.strip_prefix(&prefix)?.into(), tagged(it))))
            .collect())
    }

    fn put(&self, object: &Place, content: Bytes, expected: Option<&str>) -> io::Result<Option<String>> {
        self.send(Write::Put(content), object, Some(expected))
    }

    fn upload(
        &self,
        object: &Place,
        (content, size): (&mut dyn Read, u64),
        expected: Option<&str>,
        watch: &dyn Fn(Upload) -> io::Result<()>,
    ) -> io::Result<Option<String>> {
        let (id, mut whole) = (crate::nonce(), vec![0; size as usize]);
        self.server()?.uploads.insert(id.clone());
        watch(Upload::Begun(&id))?;
        content.read_exact(&mut whole)?;
        watch(Upload::Sent)?;
        self.send(Write::Complete(id, whole.into()), object, Some(expected))
    }

    fn abort(&self, _: &Place, upload: &str) -> io::Result<()> {
        self.server()?.uploads.remove(upload);
        Ok(())
    }

    fn can_copy(&self, _: &Place, _: u64) -> bool {
        true
    }

    fn copy(&self, source: &Place, target: &Place, expected: Option<&str>) -> io::Result<Option<String>> {
        self.send(Write::Copy(source.to_string()), target, Some(expected))
    }

    fn copy_by_upload(&self, source: &Place, target: &Place) -> io::Result<Option<String>> {
        if !self.0.lock().unwrap().habits.copies_by_uploads {
            return Err(ErrorKind::Unsupported.into());
        }
        let content = self.get(source, None)?;
        self.upload(target, (&mut &*content, content.len() as u64), None, &|_| Ok(()))
    }

    fn delete(&self, object: &Place, expected: &str) -> io::Result<bool> {
        Ok(self.send(Write::Delete, object, Some(Some(expected)))?.is_some())
    }

    fn delete_all(&self, folder: &Place, paths: &[String]) -> io::Result<()> {
        paths.iter().try_for_each(|path| self.send(Write::Delete, &folder.join(path), None).map(drop))
    }
}
