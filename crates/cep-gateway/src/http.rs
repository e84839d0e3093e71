//! Plain HTTP: files, and an HTML index of each directory.

use std::sync::Arc;

use bytes::Bytes;
use cep_vfs::{Error, Namespace, Page, PathEntry, Version, get_sort_key};
use futures_util::{StreamExt, stream};
use hyper::StatusCode;
use hyper::header::LOCATION;

use crate::object::ObjectReader;
use crate::response::{
    Rejection, Request, Response, build_response, check_method, decode_path, set_header,
    stream_body,
};
use crate::text::{encode_path, escape_markup};

const HTML_TYPE: &str = "text/html; charset=utf-8";
const INDEX_START: &str = "<!DOCTYPE html>\n<title>cep</title>\n";

/// Answers the request whose path after the secret is `encoded_path`.
pub async fn handle_request(
    objects: &ObjectReader,
    request: &Request,
    encoded_path: &str,
) -> Result<Response, Rejection> {
    check_method(request)?;
    let (namespace, path) = (&objects.namespace, decode_path(encoded_path)?);
    let mut components = resolve_components(&path).into_iter();
    let target = match components.next() {
        Some(name) => {
            let version = namespace.find_version(name).await?;
            let entry = namespace
                .find_entry(&version, &Vec::from_iter(components).join("/"))
                .await?;
            Some((version, entry))
        }
        None => None,
    };
    match target {
        Some((version, entry)) if entry.length.is_some() => {
            objects.send_file(request, &version, &entry).await
        }
        _ if !encoded_path.ends_with('/') => {
            let mut response = build_response(StatusCode::MOVED_PERMANENTLY, HTML_TYPE, "");
            let secret = &request.uri.path()[..request.uri.path().len() - encoded_path.len()];
            set_header(
                &mut response,
                LOCATION,
                format_args!("{secret}{}/", encode_path(&path)),
            );
            Ok(response)
        }
        Some((version, directory)) => Ok(send_index(namespace.clone(), version, directory).await?),
        None => {
            let versions = namespace.list_versions().await?;
            let links = versions
                .iter()
                .map(|version| format_link(&format!("{}/", version.name())));
            Ok(build_response(
                StatusCode::OK,
                HTML_TYPE,
                INDEX_START.to_owned() + &String::from_iter(links),
            ))
        }
    }
}

/// Splits `path`, and removes its dot segments as in RFC 3986. Programs that join URLs also repeat slashes,
/// and a 404 would read as an absent file.
fn resolve_components(path: &str) -> Vec<&str> {
    let mut components = Vec::new();
    for component in path.split('/') {
        match component {
            "" | "." => {}
            ".." => drop(components.pop()),
            name => components.push(name),
        }
    }
    components
}

async fn send_index(
    namespace: Arc<Namespace>,
    version: Arc<Version>,
    directory: PathEntry,
) -> Result<Response, Error> {
    let first_page = namespace.list_page(&version, &directory, false, 0).await?;
    let first_block = Bytes::from(INDEX_START.to_owned() + &format_links(&first_page));
    let later_blocks = stream::try_unfold(first_page.get_next_start(), move |start| {
        let (namespace, version, directory) =
            (namespace.clone(), version.clone(), directory.clone());
        async move {
            let Some(start) = start else { return Ok(None) };
            let page = namespace
                .list_page(&version, &directory, false, start)
                .await?;
            Ok(Some((format_links(&page).into(), page.get_next_start())))
        }
    });
    let body = stream_body(stream::iter([Ok(first_block)]).chain(later_blocks));
    Ok(build_response(StatusCode::OK, HTML_TYPE, "").map(|_| body))
}

fn format_links(page: &Page) -> String {
    let format_entry = |entry: &PathEntry| {
        let name_start = entry.path.rfind('/').map_or(0, |index| index + 1);
        format_link(&get_sort_key(entry)[name_start..])
    };
    page.iter().map(format_entry).collect()
}

fn format_link(name: &str) -> String {
    format!(
        "<a href=\"{}\">{}</a><br>\n",
        encode_path(name),
        escape_markup(name)
    )
}
