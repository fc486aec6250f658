// What a prefetched cache line costs a thread that has just woken. See ../../read-engine.md.
// cc -O2 main.c && ./a.out   (Linux on x86-64)
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { BYTES = 128 << 20, LINES = 96, ROUNDS = 1500 };
enum Way { BACK_TO_BACK, SPACED, FOUR_TO_A_PAGE, WAYS };

static uint64_t random_bits(void) {
    static uint64_t state = 1;
    state ^= state << 13, state ^= state >> 7, state ^= state << 17;
    return state;
}

static double now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e9 + now.tv_nsec;
}

static double line_ns(const volatile char *memory, enum Way way) {
    double total_ns = 0;
    for (int round = 0; round < ROUNDS; round++) {
        size_t at[LINES];
        for (int line = 0; line < LINES; line++) {
            at[line] = random_bits() % BYTES;
            if (way == FOUR_TO_A_PAGE) at[line] = (at[line & ~3] & ~4095ul) | (at[line] & 4095);
        }
        usleep(300);
        double began_ns = now_ns();
        for (int line = 0; line < LINES; line++) {
            __builtin_prefetch((const char *)memory + at[line]);
            // 150 instructions after every third, as between the probes of two filters.
            if (way == SPACED && line % 3 == 2) __asm__ volatile(".rept 150\n add $1,%%rax\n .endr" ::: "rax");
        }
        for (int line = 0; line < LINES; line++) (void)memory[at[line]];
        total_ns += now_ns() - began_ns;
    }
    return total_ns / ROUNDS / LINES;
}

int main(void) {
    const char *names[WAYS] = {"back to back", "spaced", "four to a page"};
    for (int is_huge = 0; is_huge < 2; is_huge++) {
        char *memory = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        madvise(memory, BYTES, is_huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
        memset(memory, 1, BYTES);
        for (enum Way way = 0; way < WAYS; way++)
            printf("%s pages, %s: %.0f ns\n", is_huge ? "huge" : "small", names[way], line_ns(memory, way));
    }
}
