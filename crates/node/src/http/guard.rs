//! Keeps web pages away from a node that listens on the same machine as the browser.
//!
//! A page can reach loopback in two ways: by a name of its own that it points here, which shows
//! in `Host`, or by a call across origins, which shows in `Origin`. Both are refused unless
//! allowed.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use tower::ServiceExt;
use tower_http::cors::{AllowOrigin, CorsLayer};

/// Who may call over HTTP.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct AllowList {
    /// A host name to answer to, besides localhost and IP addresses; may be repeated; * for any
    #[arg(long = "http-host", value_name = "NAME", value_delimiter = ',')]
    pub hosts: Vec<String>,

    /// A web origin that may call, such as `https://example.org`; may be repeated; * for any
    #[arg(long = "http-origin", value_name = "ORIGIN", value_delimiter = ',')]
    pub origins: Vec<String>,
}

impl AllowList {
    pub(super) fn guard(self, routes: Router) -> Router {
        // Only origins that passed the check get as far as this layer.
        let cors = CorsLayer::new()
            .allow_origin(AllowOrigin::mirror_request())
            .allow_methods([Method::GET, Method::POST])
            .allow_headers([header::CONTENT_TYPE]);
        let routes = routes.layer(cors).map_request(probe_as_get);
        Router::new()
            .fallback_service(routes)
            .layer(middleware::from_fn_with_state(Arc::new(self), admit))
    }

    fn check(&self, headers: &HeaderMap) -> Result<(), &'static str> {
        let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or(""));
        // Every browser sends a host, so a call without one comes from no page.
        let host = text(header::HOST);
        if host.is_some_and(|host| !self.answers_to(host)) {
            return Err("this host name is not allowed; allow it with --http-host\n");
        }
        let own = |origin: &str| origin.split_once("://").is_some_and(|(_, at)| Some(at) == host);
        if text(header::ORIGIN).is_some_and(|origin| !own(origin) && !lists(&self.origins, origin))
        {
            return Err("this origin is not allowed; allow it with --http-origin\n");
        }
        Ok(())
    }

    fn answers_to(&self, host: &str) -> bool {
        host.parse::<Authority>().is_ok_and(|authority| {
            let name = authority.host();
            name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || name.eq_ignore_ascii_case("localhost")
                || lists(&self.hosts, name)
        })
    }
}

/// HAProxy probes by OPTIONS, and at `/` unless it is given a path. The layer for pages would take that
/// for a preflight, and say 200 even while the node is syncing.
fn probe_as_get(mut request: Request) -> Request {
    if request.method() == Method::OPTIONS && !request.headers().contains_key(header::ORIGIN) {
        *request.method_mut() = Method::GET;
        if request.uri().path() == "/" {
            *request.uri_mut() = Uri::from_static("/ready");
        }
    }
    request
}

fn lists(allowed: &[String], name: &str) -> bool {
    allowed.iter().any(|allowed| allowed == "*" || allowed.eq_ignore_ascii_case(name))
}

async fn admit(access: State<Arc<AllowList>>, request: Request, next: Next) -> Response {
    match access.check(request.headers()) {
        Ok(()) => next.run(request).await,
        Err(why) => (StatusCode::FORBIDDEN, why).into_response(),
    }
}
