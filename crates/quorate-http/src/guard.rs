//! Decides from its headers whether a request is served, and sets the security headers.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use crate::error::{ApiError, ErrorCode};

/// The page can load only its own files, and cannot turn a string into markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

const SECURITY_HEADERS: [(&str, &str); 6] = [
    ("content-security-policy", CONTENT_SECURITY_POLICY),
    ("cache-control", "no-store"),
    ("x-content-type-options", "nosniff"),
    ("referrer-policy", "no-referrer"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
];

/// Refuses a request for a foreign host name or from a foreign page.
pub(crate) async fn guard_origin(
    State(allowed_hosts): State<Arc<[String]>>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = match check_origin(&allowed_hosts, request.headers()) {
        Ok(()) => next.run(request).await,
        Err(error) => error.into_response(),
    };
    for (name, value) in SECURITY_HEADERS {
        (response.headers_mut()).insert(name, HeaderValue::from_static(value));
    }
    response
}

/// A value that is not visible ASCII is returned as empty, which no check accepts.
pub(crate) fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    (headers.get(name)).map(|value| value.to_str().unwrap_or_default())
}

fn check_origin(allowed_hosts: &[String], headers: &HeaderMap) -> Result<(), ApiError> {
    let is_listed = |name: &str| {
        allowed_hosts
            .iter()
            .any(|host| host.eq_ignore_ascii_case(name))
    };
    let host = get_header(headers, "host").unwrap_or_default();
    // DNS rebinding needs a name, so an IP address is always acceptable.
    let is_known_host = host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host();
        name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || name.eq_ignore_ascii_case("localhost")
            || is_listed(name)
    });
    if !is_known_host {
        let message = format!("host {host:?} is not this server's; add its name with --allow-host");
        return Err(ApiError::new(ErrorCode::UnknownHost, message));
    }
    let is_own_origin = |origin: &str| {
        let authority = origin
            .split_once("://")
            .map(|(_, rest)| rest.parse::<Authority>());
        (authority.and_then(Result::ok))
            .is_some_and(|authority| authority == *host || is_listed(authority.host()))
    };
    // A link on another site may open the dashboard: a navigation cannot carry the token.
    let is_foreign_fetch = get_header(headers, "sec-fetch-mode") != Some("navigate")
        && get_header(headers, "sec-fetch-site")
            .is_some_and(|site| !matches!(site, "same-origin" | "none"));
    if is_foreign_fetch || !get_header(headers, "origin").is_none_or(is_own_origin) {
        let message = "requests from pages of another origin are refused";
        return Err(ApiError::new(ErrorCode::CrossSiteRequest, message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_headers(pairs: &[(&'static str, &'static str)]) -> Result<(), ErrorCode> {
        let mut headers = HeaderMap::new();
        for &(name, value) in pairs {
            headers.insert(name, HeaderValue::from_static(value));
        }
        check_origin(&["risk.example".to_owned()], &headers).map_err(|error| error.code)
    }

    #[test]
    fn only_addresses_and_listed_names_are_hosts() {
        for host in ["127.0.0.1:7480", "[::1]:7480", "LocalHost", "Risk.example"] {
            assert_eq!(check_headers(&[("host", host)]), Ok(()), "{host}");
        }
        for host in [
            "",
            "other.example:7480",
            "localhost.example",
            "127.0.0.1.example",
        ] {
            assert_eq!(
                check_headers(&[("host", host)]),
                Err(ErrorCode::UnknownHost)
            );
        }
        assert_eq!(check_headers(&[]), Err(ErrorCode::UnknownHost));
    }

    #[test]
    fn only_the_own_origin_can_send_requests() {
        let host = ("host", "127.0.0.1:7480");
        for origin in ["http://127.0.0.1:7480", "https://risk.example"] {
            assert_eq!(check_headers(&[host, ("origin", origin)]), Ok(()));
        }
        for header in [
            ("origin", "null"),
            ("origin", "http://127.0.0.1:7481"),
            ("origin", "https://other.example"),
            ("sec-fetch-site", "same-site"),
            ("sec-fetch-site", "cross-site"),
        ] {
            assert_eq!(
                check_headers(&[host, header]),
                Err(ErrorCode::CrossSiteRequest)
            );
        }
        let link = [
            host,
            ("sec-fetch-site", "cross-site"),
            ("sec-fetch-mode", "navigate"),
        ];
        assert_eq!(check_headers(&link), Ok(()));
    }
}
