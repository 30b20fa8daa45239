//! Refuses a query on a route that takes none. The other routes check their own keys.

use std::collections::HashSet;
use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use utoipa::openapi::OpenApi;

use crate::api::Error;

/// The operations that take a query.
#[derive(Clone)]
pub(super) struct WithQueries(Arc<HashSet<(Method, String)>>);

impl WithQueries {
    /// By the operations as their handlers describe them.
    pub fn of(operations: &OpenApi) -> WithQueries {
        let mut found = HashSet::new();
        for (path, item) in &operations.paths.paths {
            let all = [
                (Method::GET, &item.get),
                (Method::HEAD, &item.get),
                (Method::POST, &item.post),
                (Method::DELETE, &item.delete),
            ];
            for (method, operation) in all {
                let parameters = serde_json::json!(operation.as_ref().map(|it| &it.parameters));
                if parameters.as_array().into_iter().flatten().any(|parameter| parameter["in"] == "query") {
                    found.insert((method, path.clone()));
                }
            }
        }
        WithQueries(found.into())
    }
}

pub(super) async fn check(
    State(known): State<WithQueries>,
    path: MatchedPath,
    request: Request,
) -> Result<Request, Error> {
    let has_query = request.uri().query().is_some_and(|query| !query.is_empty());
    if has_query && !known.0.contains(&(request.method().clone(), path.as_str().to_owned())) {
        return Err(Error::Invalid(format!("{} {} takes no query", request.method(), path.as_str())));
    }
    Ok(request)
}
