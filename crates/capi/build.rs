fn main() {
    // Java's binding loads us by path, and then a JNI library that asks for us by this name.
    // Our threads and thread-locals must outlive a `dlclose`.
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|os| os == "linux") {
        println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libfdb_c.so,-z,nodelete");
    }
}
