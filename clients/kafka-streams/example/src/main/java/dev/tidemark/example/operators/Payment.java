package dev.tidemark.example.operators;

import java.util.List;

/**
 * One event. Its texts and lists vary in length, so that no field has a fixed place.
 *
 * @param coupon may be null
 * @param payee another card
 */
record Payment(
    long id, String coupon, List<String> tags, String merchant, String payee, String note) {}
