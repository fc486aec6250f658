/**
 * An example job, and what runs it. Start at {@link dev.tidemark.example.Main}.
 *
 * <ul>
 *   <li>The job: {@code Fraud} is its topology, and {@code Instance} puts it on Tidemark.
 *   <li>Its surroundings: a {@code Site} has a {@code Broker}, nodes and instances, each a {@code
 *       Child}. {@code Feed} makes up events, and {@code Clients} makes commits fail.
 *   <li>The tour and the benchmarks: {@code Demo}, {@code Throughput} and {@code Move}.
 *   <li>The {@code Audit}: a {@code Probe} and an {@code ExternalReader} record their calls while a
 *       {@code Nemesis} strikes, and that {@code History} is checked against a {@code Model}.
 * </ul>
 */
package dev.tidemark.example;
