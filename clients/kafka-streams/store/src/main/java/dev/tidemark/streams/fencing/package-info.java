/**
 * Keeps a superseded writer's records out of a changelog, or tells them once they are in.
 *
 * <p>Without transactions, a {@code FencedProducer} writes under the owner's {@code
 * ProducerIdentity}, so that the broker refuses a zombie. {@code ZombieRecords} tells the records
 * that it has taken, by their {@code WriterHeader}. With transactions, {@code EpochGuard} keeps a
 * late request from ending the wrong one.
 */
package dev.tidemark.streams.fencing;
