//! A job gets its place in the order of writers when it is submitted, from a node that is known to have the storage.

use seamline_job::{Destination, Positions, Spec};
use seamline_protocol::Submission;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::api::{Error, Window};
use crate::quarantine::{OutputChild, has_lately_been_silent};
use crate::service::Service;
use crate::storage::{Applicant, Call, Fault, Order, Reservation};

pub(super) const QUESTION: &str = "output/call";

/// So many other machines are tried, if this one cannot do it.
const STAND_INS_MAX: usize = 3;

impl Service {
    /// The last number of each of an output's logs, now or when a client `began`.
    pub async fn read_positions(&self, to: &Destination, began: Option<u64>) -> Result<Positions, Error> {
        check_absolute(to)?;
        let call = began.map_or_else(|| Call::Positions(to.clone()), |began| Call::PositionsAt(to.clone(), began));
        self.on_shared_storage(to, call).await
    }

    /// Refuses a job that could not publish its output as things stand. Given what its client has `seen` of the logs, it
    /// also claims the output, and notes that in the submission.
    pub async fn reserve(
        &self,
        submission: &mut Submission,
        to: Destination,
        seen: Option<Positions>,
    ) -> Result<(), Error> {
        check_absolute(&to)?;
        let Spec { source, task, .. } = Spec::decode(&self.whole_text(submission.spec.clone()).await?.0)?;
        let model = source.about();
        to.window.map(|window| Window(window).within(&model)).transpose()?;
        let applicant = self.applicant(&self.user.name, None).await?;
        let order = Box::new(Order { to: to.clone(), applicant, task, model });
        let Some(seen) = seen else { return self.on_shared_storage(&to, Call::Check(order)).await };
        let reservation: Reservation =
            self.on_shared_storage(&to, Call::Claim { order, seen, is_shared: false }).await?;
        reservation.note_in(submission);
        Ok(())
    }

    pub(super) async fn applicant(&self, user: &str, job: Option<String>) -> Result<Applicant, Error> {
        let (is_operator, unlogged) = match &self.registry {
            Some(registry) => registry.rights_to_outputs(user).await?,
            None => (true, Default::default()),
        };
        Ok(Applicant { user: user.into(), job, is_operator, unlogged })
    }

    /// Makes a call on this node, or else on another. The error is the one that says most about the output.
    async fn on_shared_storage<T: DeserializeOwned>(&self, to: &Destination, call: Call) -> Result<T, Error> {
        let _turn = self.quotas.output_checks.take(self.taker(), 1).await;
        let others = self.other_machines().await.map_err(|fault| fault.for_client(to))?;
        let mut nodes: Vec<_> = others.into_iter().take(STAND_INS_MAX).map(Some).collect();
        nodes.insert(if has_lately_been_silent() { nodes.len() } else { 0 }, None);
        let mut faults = Vec::new();
        for node in nodes {
            let outcome = match node {
                Some(node) => self.ask_peer(&node, QUESTION, &(to, &call)).await,
                None => self.call_if_shared(to.clone(), call.clone()).await,
            };
            match outcome {
                Ok(answer) => return serde_json::from_value(answer).map_err(|why| Error::Unavailable(why.to_string())),
                Err(fault @ Fault::Final(_)) => return Err(fault.for_client(to)),
                Err(fault) => faults.push(fault),
            }
        }
        let telling = faults.into_iter().min_by_key(|fault| match fault {
            Fault::Silent | Fault::Failed(Error::Unavailable(_)) => 1,
            Fault::Unseen => 2,
            _ => 0,
        });
        Err(telling.expect("this node has been tried").for_client(to))
    }

    pub(super) async fn call_if_shared(&self, to: Destination, mut call: Call) -> Result<Value, Fault> {
        let child = OutputChild::default();
        if let Call::Positions(_) = call {
            // A witness may be slow to answer, and a writer that begins meanwhile must not be seen.
            let positions = child.call(call).await;
            if let Err(Fault::Silent) = positions {
                return positions;
            }
            return self.check_shared(&child, &to).await.and(positions);
        }
        let has_witness = self.check_shared(&child, &to).await?;
        if let Call::Claim { is_shared, .. } = &mut call {
            *is_shared = has_witness;
        }
        child.call(call).await
    }
}

fn check_absolute(to: &Destination) -> Result<(), Error> {
    if to.absolute() == *to {
        Ok(())
    } else {
        Err(Error::Invalid("an output must be an absolute path or a URL".into()))
    }
}
