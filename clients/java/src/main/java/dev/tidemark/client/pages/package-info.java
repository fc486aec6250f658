/** Memory off the heap, in pages of one size, which the garbage collector never has to copy. */
package dev.tidemark.client.pages;
