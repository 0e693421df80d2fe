//! The dashboard's files, embedded in the binary. They hold no data and need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";

/// The path, the content type and the content of each file.
const FILES: [(&str, &str, &str); 11] = [
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("../dashboard/index.html"),
    ),
    (
        "/style.css",
        "text/css; charset=utf-8",
        include_str!("../dashboard/style.css"),
    ),
    (
        "/icon.svg",
        "image/svg+xml",
        include_str!("../dashboard/icon.svg"),
    ),
    (
        "/main.js",
        SCRIPT_TYPE,
        include_str!("../dashboard/main.js"),
    ),
    (
        "/inputs.js",
        SCRIPT_TYPE,
        include_str!("../dashboard/inputs.js"),
    ),
    (
        "/selection.js",
        SCRIPT_TYPE,
        include_str!("../dashboard/selection.js"),
    ),
    ("/api.js", SCRIPT_TYPE, include_str!("../dashboard/api.js")),
    ("/dom.js", SCRIPT_TYPE, include_str!("../dashboard/dom.js")),
    (
        "/cluster.js",
        SCRIPT_TYPE,
        include_str!("../dashboard/cluster.js"),
    ),
    (
        "/jobs.js",
        SCRIPT_TYPE,
        include_str!("../dashboard/jobs.js"),
    ),
    (
        "/report.js",
        SCRIPT_TYPE,
        include_str!("../dashboard/report.js"),
    ),
];

pub(crate) fn build_router() -> Router {
    (FILES.into_iter()).fold(Router::new(), |router, (path, content_type, content)| {
        router.route(path, get(([(header::CONTENT_TYPE, content_type)], content)))
    })
}
