//! Outlining a part of a finished map. That is no job: the node keeps nothing, and tells nobody.

use std::sync::Arc;

use axum::extract::Extension;
use axum::response::IntoResponse;
use bytes::Bytes;
use seamline_products::Order;

use super::caller::Acting;
use super::extract::JsonBody;
use super::gate::Paid;
use super::openapi::Binary;
use crate::api::Error;
use crate::quarantine::Subject;

/// The child that reads maps ends with its last subject. So each is kept until the next order is likely to have come.
const KEPT_FOR: std::time::Duration = std::time::Duration::from_secs(5);

/// The polygons of one square of a map. This is for the program's own use.
#[utoipa::path(
    post, path = "/v1/polygons", request_body = Object,
    responses((status = OK, body = Binary, content_type = "application/octet-stream"))
)]
pub(super) async fn outline(
    Acting(service): Acting,
    JsonBody(order): JsonBody<Order>,
) -> Result<impl IntoResponse, Error> {
    let turn = Arc::new(service.quotas.take_painter(service.taker(), order.workspace_bytes(), 1).await);
    let (reader, held) = (service.reader().await?, turn.clone());
    let subject = Subject::new(Bytes::new(), Arc::new(service.driver.clone()));
    let work = subject.attend(move |subject| {
        let _turn = held;
        Ok(subject.outline(order, reader)?)
    });
    let (outcome, authors) = work.await?;
    tokio::spawn(async move {
        tokio::time::sleep(KEPT_FOR).await;
        drop(subject);
    });
    service.check_sees_results(&authors).await?;
    Ok((Extension(Paid::with(turn)), outcome?))
}
