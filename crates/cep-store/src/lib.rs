//! Files of holders and workers.
