//! Serves the readers' page from memory, so that a request costs no file access and no compression.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, future, iter};

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, Uri, header};
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::get;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tpir_protocol::relay::{PARTS_HEADER, hash_part};

use crate::view::Views;

const INDEX_FILE: &str = "index.html";
/// Every other file of the page has a hash in its name.
const UNHASHED_FILES: [&str; 3] = [INDEX_FILE, "icon.svg", "messages.json"];
/// `tpir web export` replaces this placeholder.
const CONFIG_PLACEHOLDER: &str = "%CONFIG%";
/// The content codings with the extensions of their files, the smallest first.
const CODINGS: [(&str, &str); 2] = [("br", "br"), ("gzip", "gz")];
/// A file named `STEM.HASH.EXTENSION` never changes, where the hash has this many hexadecimal digits.
const NAME_HASH_LENGTH: usize = 16;
const HASHED_FILE_CACHE_CONTROL: &str = "public, max-age=31536000, immutable";

/// This much of the compressed index names the files that load first. With the headers, it fits in one packet.
const INDEX_FIRST_CHUNK_BYTES: usize = 900;
/// The form can then be drawn while the workers' source, at the end of the index, is still arriving.
const INDEX_CHUNK_BYTES: usize = 6 << 10;
const SERVER_TIMING: HeaderName = HeaderName::from_static("server-timing");

/// The headers of every file of the page. The rest of the policy is in the page's `meta` element, where browsers ignore
/// `frame-ancestors`.
pub const PAGE_HEADERS: [(HeaderName, &str); 3] = [
    (header::CONTENT_SECURITY_POLICY, "frame-ancestors 'none'"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CACHE_CONTROL, "no-cache"),
];

struct PageFile {
    is_index: bool,
    plain: Representation,
    /// In the order of [`CODINGS`].
    compressed: Vec<(&'static str, Representation)>,
}

struct Representation {
    headers: HeaderMap,
    content: Bytes,
}

/// Fails unless `directory` holds the output of `tpir web export` and nothing else.
pub fn check_page_directory(directory: &Path) -> Result<()> {
    load_page(directory).map(drop)
}

/// Returns a route for each file in `directory`, which `tpir web export` has written.
pub(crate) fn load_page(directory: &Path) -> Result<Router> {
    let index_html =
        fs::read_to_string(directory.join(INDEX_FILE)).with_context(|| format!("cannot read {INDEX_FILE}"))?;
    ensure!(
        !index_html.contains(CONFIG_PLACEHOLDER),
        "{INDEX_FILE} is a template, not the output of `tpir web export`"
    );
    let mut router = Router::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if name.starts_with('.') || CODINGS.iter().any(|(_, extension)| path.extension() == Some(extension.as_ref())) {
            continue;
        }
        ensure!(
            name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte)),
            "the file name {name:?} may have only ASCII letters, digits, `-`, `.` and `_`"
        );
        // Otherwise a directory that also holds keys would publish them.
        ensure!(
            has_hashed_name(&path) || UNHASHED_FILES.contains(&&*name),
            "{name:?} is not a file of the page, and the directory may hold only the output of `tpir web export`"
        );
        let file = Arc::new(PageFile::load_file(&path).with_context(|| format!("cannot read {name}"))?);
        let route = get(async move |request: Request| file.create_response(request.headers()));
        if name == INDEX_FILE {
            router = router.route("/", route.clone());
        }
        router = router.route(&format!("/{name}"), route);
    }
    Ok(router)
}

/// Names the current parts in each reply for the index. A script can read no other header of its own page.
pub(crate) fn add_parts_header(page: Router, views: Arc<Views>) -> Router {
    page.layer(map_response(move |uri: Uri, mut response: Response| {
        let is_index = ["", INDEX_FILE].contains(&uri.path().trim_start_matches('/'));
        let parts = is_index.then(|| views.get_current().parts_header.clone()).flatten();
        let value = parts.and_then(|parts| format!("{PARTS_HEADER};desc=\"{}\"", parts.to_str().ok()?).parse().ok());
        response.headers_mut().extend(value.map(|value| (SERVER_TIMING, value)));
        future::ready(response)
    }))
}

/// A browser can read no byte of a TLS record until all of it has arrived. Each chunk here is written as its own record.
fn stream_in_small_records(mut content: Bytes) -> Body {
    let sizes = iter::once(INDEX_FIRST_CHUNK_BYTES).chain(iter::repeat(INDEX_CHUNK_BYTES));
    let chunks = sizes.map_while(move |size| (!content.is_empty()).then(|| content.split_to(size.min(content.len()))));
    Body::from_stream(stream::iter(chunks).then(|chunk| async {
        tokio::task::yield_now().await;
        Ok::<_, Infallible>(chunk)
    }))
}

impl PageFile {
    fn load_file(path: &Path) -> Result<Self> {
        let mut headers =
            HeaderMap::from_iter(PAGE_HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value))));
        headers.insert(header::CONTENT_TYPE, mime_guess::from_path(path).first_or_octet_stream().as_ref().parse()?);
        headers.insert(header::VARY, header::ACCEPT_ENCODING.into());
        if has_hashed_name(path) {
            headers.insert(header::CACHE_CONTROL, HeaderValue::from_static(HASHED_FILE_CACHE_CONTROL));
        }
        let (plain, mut compressed) = (Representation::load_file(path, headers.clone())?, Vec::new());
        for (coding, extension) in CODINGS {
            let compressed_path = path.with_added_extension(extension);
            if compressed_path.exists() {
                headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static(coding));
                compressed.push((coding, Representation::load_file(&compressed_path, headers.clone())?));
            }
        }
        Ok(Self { is_index: path.ends_with(INDEX_FILE), plain, compressed })
    }

    fn create_response(&self, request_headers: &HeaderMap) -> Response {
        let accepted = self.compressed.iter().find(|(coding, _)| accepts_coding(request_headers, coding));
        let Representation { headers, content } = accepted.map_or(&self.plain, |(_, representation)| representation);
        let is_unchanged = iterate_list_items(request_headers, header::IF_NONE_MATCH)
            .any(|tag| tag.trim_start_matches("W/") == headers[header::ETAG]);
        let mut response = Response::new(match (is_unchanged, self.is_index) {
            (true, _) => Body::empty(),
            (false, true) => stream_in_small_records(content.clone()),
            (false, false) => content.clone().into(),
        });
        *response.status_mut() = if is_unchanged { StatusCode::NOT_MODIFIED } else { StatusCode::OK };
        *response.headers_mut() = headers.clone();
        // The page checks announcements against this time, and the server adds no `Date` over HTTP/2.
        let date = httpdate::fmt_http_date(SystemTime::now()).try_into().expect("a date is ASCII");
        response.headers_mut().insert(header::DATE, date);
        response
    }
}

impl Representation {
    /// The entity tag depends only on the content, so all relays behind one name agree on it.
    fn load_file(path: &Path, mut headers: HeaderMap) -> Result<Self> {
        let content = Bytes::from(fs::read(path)?);
        headers.insert(header::ETAG, format!("\"{}\"", hex::encode(&hash_part(&content)[..16])).parse()?);
        headers.insert(header::CONTENT_LENGTH, content.len().into());
        Ok(Self { headers, content })
    }
}

fn has_hashed_name(path: &Path) -> bool {
    let hash = path.file_stem().and_then(|stem| Path::new(stem).extension()).unwrap_or_default().as_encoded_bytes();
    hash.len() == NAME_HASH_LENGTH && hash.iter().all(u8::is_ascii_hexdigit)
}

fn accepts_coding(headers: &HeaderMap, expected_coding: &str) -> bool {
    iterate_list_items(headers, header::ACCEPT_ENCODING).any(|item| {
        let (coding, weight) = item.split_once(';').unwrap_or((item, ""));
        let is_refused = weight.split_once('=').is_some_and(|(_, weight)| weight.parse() == Ok(0.0));
        coding.trim_end().eq_ignore_ascii_case(expected_coding) && !is_refused
    })
}

fn iterate_list_items(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &str> {
    headers
        .get_all(name)
        .into_iter()
        .filter_map(|line| line.to_str().ok())
        .flat_map(|line| line.split(','))
        .map(str::trim)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_that_is_not_an_exported_page_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let load_error = || format!("{:#}", load_page(directory.path()).unwrap_err());
        assert!(load_error().starts_with("cannot read index.html"));
        fs::write(directory.path().join(INDEX_FILE), "<body data-config=\"%CONFIG%\">").unwrap();
        assert!(load_error().contains("is a template"));
        fs::write(directory.path().join(INDEX_FILE), "<body>").unwrap();
        fs::write(directory.path().join("node.key"), "").unwrap();
        assert!(load_error().starts_with("\"node.key\" is not a file of the page"));
        fs::remove_file(directory.path().join("node.key")).unwrap();
        fs::write(directory.path().join("{name}"), "").unwrap();
        assert!(load_error().contains("may have only"));
    }
}
