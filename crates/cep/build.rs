//! Aligns the executable to a huge page, so that Linux can map its code with those. See `src/code_pages.rs`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
}
