//! The query parameters of an S3 request.

use hyper::StatusCode;

use crate::response::Rejection;

/// Decoded names and values.
pub struct Query(pub Vec<(String, String)>);

impl Query {
    pub fn parse(text: &str) -> Self {
        Self(
            form_urlencoded::parse(text.as_bytes())
                .into_owned()
                .collect(),
        )
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        let (_, value) = self.0.iter().find(|(other, _)| other == name)?;
        Some(value)
    }

    /// Refuses a parameter that is not one of `supported_names`, since it selects another operation.
    /// Those of signatures, tracing and response headers are ignored.
    pub fn check_names(&self, supported_names: &[&str]) -> Result<(), Rejection> {
        let is_ignored = |name: &str| {
            ["x-", "X-", "response-"]
                .iter()
                .any(|prefix| name.starts_with(prefix))
        };
        let mut names = self.0.iter().map(|(name, _)| name.as_str());
        match names.find(|name| !supported_names.contains(name) && !is_ignored(name)) {
            Some(name) => Err(Rejection::new(
                StatusCode::NOT_IMPLEMENTED,
                "NotImplemented",
                format_args!("the query parameter {name:?} is not supported"),
            )),
            None => Ok(()),
        }
    }
}
