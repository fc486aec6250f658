/**
 * Which node to call: the cluster's members, each task's primary and standby, retries and hedges.
 * It knows no rows.
 */
package dev.tidemark.client.route;
