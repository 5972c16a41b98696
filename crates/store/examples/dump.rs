//! TEMP
fn main() {
    let dir = std::env::args().nth(1).unwrap();
    let options = larkspur_store::Options { read_only: true, ..Default::default() };
    larkspur_store::Store::open(std::path::Path::new(&dir), options).unwrap().reader().dump();
}
