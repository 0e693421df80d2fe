//! The dashboard's files, embedded in the binary. They hold no data and need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";

/// Returns the entry of [`FILES`] for a file that is served under its own name.
macro_rules! embed_file {
    ($name:literal, $content_type:expr) => {{
        let content = include_str!(concat!("../dashboard/", $name));
        (concat!("/", $name), $content_type, content)
    }};
}

/// The path, the content type and the content of each file.
const FILES: [(&str, &str, &str); 16] = [
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("../dashboard/index.html"),
    ),
    embed_file!("style.css", "text/css; charset=utf-8"),
    embed_file!("icon.svg", "image/svg+xml"),
    embed_file!("main.js", SCRIPT_TYPE),
    embed_file!("inputs.js", SCRIPT_TYPE),
    embed_file!("job_history.js", SCRIPT_TYPE),
    embed_file!("selection.js", SCRIPT_TYPE),
    embed_file!("api.js", SCRIPT_TYPE),
    embed_file!("banks.js", SCRIPT_TYPE),
    embed_file!("dom.js", SCRIPT_TYPE),
    embed_file!("cluster.js", SCRIPT_TYPE),
    embed_file!("roster.js", SCRIPT_TYPE),
    embed_file!("jobs.js", SCRIPT_TYPE),
    embed_file!("report.js", SCRIPT_TYPE),
    embed_file!("follow_ups.js", SCRIPT_TYPE),
    embed_file!("restatements.js", SCRIPT_TYPE),
];

pub(crate) fn build_router() -> Router {
    (FILES.into_iter()).fold(Router::new(), |router, (path, content_type, content)| {
        router.route(path, get(([(header::CONTENT_TYPE, content_type)], content)))
    })
}
