pub fn before_store() {}
