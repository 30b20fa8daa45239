//! The real [importer](seamline_import) as a task that the simulator runs step by step.

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use seamline_protocol::{DiskOp, DiskReply, Epoch, FormerCopy, Records, Reply, Request};

/// An importer that waits for one thing.
pub struct Importer {
    task: Pin<Box<dyn Future<Output = ()>>>,
    mailbox: Rc<RefCell<Mailbox>>,
    /// That of the thing.
    pub ticket: u64,
    /// Whether the records have been checked since it last listed the disk.
    pub are_records_checked: bool,
}

impl Importer {
    pub fn new(epoch: Epoch, records: Vec<Records>, reports: Vec<Vec<FormerCopy>>) -> Importer {
        let mailbox = Rc::<RefCell<Mailbox>>::default();
        let host = SimulatedHost { mailbox: mailbox.clone(), reports };
        let task = Box::pin(seamline_import::import(host, epoch, records));
        Importer { task, mailbox, ticket: 0, are_records_checked: false }
    }

    /// Runs it until it waits again, and says for what. Gives `None` once it has ended.
    pub fn resume(&mut self, answer: Option<Answer>) -> Option<Call> {
        self.mailbox.borrow_mut().answer = answer;
        let waits = self.task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending();
        waits.then(|| self.mailbox.borrow_mut().call.take().expect("an importer waits only for its host"))
    }
}

#[derive(Default)]
struct Mailbox {
    call: Option<Call>,
    answer: Option<Answer>,
}

pub enum Call {
    Ask(Box<Request>),
    Disk(DiskOp),
    Sleep(Duration),
    RemoveLogs,
}

pub enum Answer {
    Reply(Box<Reply>),
    Disk(Result<DiskReply, String>),
    Done,
}

struct SimulatedHost {
    mailbox: Rc<RefCell<Mailbox>>,
    reports: Vec<Vec<FormerCopy>>,
}

impl SimulatedHost {
    async fn call(&self, call: Call) -> Answer {
        self.mailbox.borrow_mut().call = Some(call);
        std::future::poll_fn(|_| self.mailbox.borrow_mut().answer.take().map_or(Poll::Pending, Poll::Ready)).await
    }
}

impl seamline_import::Host for SimulatedHost {
    async fn ask(&mut self, request: Request) -> Reply {
        let Answer::Reply(reply) = self.call(Call::Ask(Box::new(request))).await else { unreachable!("a request") };
        *reply
    }

    async fn disk(&mut self, op: DiskOp) -> Result<DiskReply, String> {
        let Answer::Disk(outcome) = self.call(Call::Disk(op)).await else { unreachable!("an operation") };
        outcome
    }

    async fn sleep(&mut self, time: Duration) {
        self.call(Call::Sleep(time)).await;
    }

    fn warn(&mut self, _: String) {}

    async fn may_go_on_without(&mut self, _: Option<&[String]>) -> bool {
        true
    }

    fn has_unread_logs(&self) -> bool {
        false
    }

    async fn read_more_logs(&mut self) -> Vec<Records> {
        Vec::new()
    }

    async fn next_reports(&mut self) -> Option<Vec<FormerCopy>> {
        self.reports.pop()
    }

    async fn remove_logs(&mut self) {
        self.call(Call::RemoveLogs).await;
    }
}
