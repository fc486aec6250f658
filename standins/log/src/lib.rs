//! A stand-in for a transactional log with Kafka's meaning.
