//! Ends a client's waiting from another thread, as Ctrl-C must in a program that goes on afterwards.

use tokio::sync::watch;

use crate::api::Error;

/// Once it is raised, every call of the clients that [heed](super::Client::heeding) it fails at once.
#[derive(Clone, Debug, Default)]
pub struct Interrupt(watch::Sender<bool>);

impl Interrupt {
    /// Raises it, for good.
    pub fn raise(&self) {
        self.0.send_replace(true);
    }

    /// Fails if it has been raised.
    pub fn check(&self) -> Result<(), Error> {
        if *self.0.borrow() { Err(interrupted()) } else { Ok(()) }
    }

    /// Does `work`, unless this is raised first.
    pub(super) async fn unless_raised<T, E: From<Error>>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut raised = self.0.subscribe();
        tokio::select! {
            biased;
            _ = raised.wait_for(|&is_raised| is_raised) => Err(interrupted().into()),
            result = work => result,
        }
    }
}

fn interrupted() -> Error {
    Error::Stopped("interrupted".into())
}
