//! Sets the linker options of the shared library.

fn main() {
    // The number changes only if a program built against an earlier `zroute.h` would break.
    println!("cargo::rustc-link-arg-cdylib=-Wl,-soname,libzroute.so.1");
    // A reader's thread outlives `zroute_close` by a moment, so `dlclose` must not unmap its code.
    println!("cargo::rustc-link-arg-cdylib=-Wl,-z,nodelete");
}
