//! The API's description in OpenAPI 3.1. It is made of the handlers' attributes and the types' comments, so a route
//! cannot be left out of it. `docs/openapi.json` is a copy.

use serde::Serialize;
use utoipa::openapi::path::{ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Object, OpenApi, Ref, Required, ResponseBuilder, Type};
use utoipa::{OpenApi as _, ToSchema};

use crate::api::Error;

/// Every node of a Seamline cluster serves this API. Every request is safe to repeat, on the same node or on another,
/// so after a broken connection, a silence or a 503, ask another node.
#[derive(utoipa::OpenApi)]
#[openapi(components(schemas(Error)), security(("token" = [])))]
struct Api;

/// The answer to a request that has nothing to tell.
#[derive(Serialize, ToSchema)]
pub(super) struct Nothing {}

/// Bytes, whose layout the operation's description gives.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub(super) struct Binary(#[allow(dead_code)] Vec<u8>);

/// Adds what all operations have in common: the token, the parts of their paths, and the form of an error.
pub(super) fn describe(operations: OpenApi) -> OpenApi {
    let mut api = Api::openapi().merge_from(operations);
    api.info.title = "Seamline".into();
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    api.components.get_or_insert_default().add_security_scheme("token", token);
    let error = ResponseBuilder::new()
        .description("The request was not met")
        .content("application/json", Content::new(Some(Ref::from_schema_name("Error"))))
        .build();
    for (path, item) in &mut api.paths.paths {
        for name in path.split('/').filter_map(|part| part.strip_prefix('{')?.strip_suffix('}')) {
            let kind = if name == "round" { Type::Integer } else { Type::String };
            let parameter = ParameterBuilder::new().name(name).parameter_in(ParameterIn::Path).required(Required::True);
            item.parameters
                .get_or_insert_default()
                .push(parameter.schema(Some(Object::with_type(kind))).build().into());
        }
        for operation in [&mut item.get, &mut item.post, &mut item.delete].into_iter().flatten() {
            operation.responses.responses.insert("default".into(), error.clone().into());
        }
    }
    api
}
