//! The progress bars of the status page.

use maud::{Markup, html};

pub(super) fn render_bar(percent: f64) -> Markup {
    html! { div.bar { div style={ "width:" (percent) "%" } {} } }
}

pub(super) fn get_percent(value: u64, maximum: u64) -> f64 {
    (100.0 * value as f64 / maximum.max(1) as f64).round()
}
