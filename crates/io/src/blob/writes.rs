//! Tells a write to an open file from a change of its permissions or links.
//!
//! Both move the file's change time, and a writer can set its modification time back, so the times alone cannot tell.
//! Linux can: inotify reports every write that is made on this machine.

pub use system::Watch;

#[cfg(target_os = "linux")]
mod system {
    use std::collections::BTreeMap;
    use std::fs::File;
    use std::mem::MaybeUninit;
    use std::os::fd::{AsRawFd, OwnedFd};
    use std::sync::{Arc, Mutex};

    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

    use crate::PerProcess;

    /// This process's watcher, or `None` if the system's limit on them has been reached. A forked process needs its own,
    /// or it and its parent would take each other's events.
    fn watcher() -> Option<Arc<Mutex<Watcher>>> {
        static WATCHER: PerProcess<Option<Arc<Mutex<Watcher>>>> = PerProcess::new(|| None);
        let mut watcher = WATCHER.lock().unwrap();
        if watcher.is_none() {
            let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
            *watcher = Some(Arc::new(Mutex::new(Watcher { events, files: BTreeMap::new() })));
        }
        watcher.clone()
    }

    struct Watcher {
        events: OwnedFd,
        files: BTreeMap<i32, Watched>,
    }

    /// A file has one descriptor, however often it is open.
    #[derive(Default)]
    struct Watched {
        watches: usize,
        writes: u64,
    }

    /// Notices writes to one file, from when it is made.
    pub struct Watch {
        watcher: Arc<Mutex<Watcher>>,
        descriptor: i32,
        writes_before: u64,
    }

    impl Watcher {
        fn count_writes(&mut self) {
            let mut buffer = [MaybeUninit::uninit(); 1024];
            let mut events = inotify::Reader::new(&self.events, &mut buffer);
            while let Ok(event) = events.next() {
                if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                    self.files.values_mut().for_each(|file| file.writes += 1);
                } else if let Some(file) = self.files.get_mut(&event.wd()) {
                    file.writes += 1;
                }
            }
        }
    }

    impl Watch {
        pub fn new(file: &File) -> Option<Watch> {
            let watcher = watcher()?;
            let mut locked = watcher.lock().unwrap();
            locked.count_writes();
            let path = format!("/proc/self/fd/{}", file.as_raw_fd());
            let descriptor = inotify::add_watch(&locked.events, path, WatchFlags::MODIFY).ok()?;
            let watched = locked.files.entry(descriptor).or_default();
            watched.watches += 1;
            Some(Watch { watcher: watcher.clone(), descriptor, writes_before: watched.writes })
        }

        pub fn saw_a_write(&self) -> bool {
            let mut watcher = self.watcher.lock().unwrap();
            watcher.count_writes();
            watcher.files[&self.descriptor].writes != self.writes_before
        }
    }

    impl Drop for Watch {
        fn drop(&mut self) {
            let mut watcher = self.watcher.lock().unwrap();
            let watched = watcher.files.get_mut(&self.descriptor).expect("it is watched");
            watched.watches -= 1;
            if watched.watches == 0 {
                watcher.files.remove(&self.descriptor);
                let _ = inotify::remove_watch(&watcher.events, self.descriptor);
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub enum Watch {}

    impl Watch {
        pub fn new(_: &std::fs::File) -> Option<Watch> {
            None
        }

        pub fn saw_a_write(&self) -> bool {
            match *self {}
        }
    }
}
