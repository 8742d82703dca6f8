// The engine's malloc. An event is short and its memory is then rewound, so blocks are never merged: each size has a
// list of free blocks, and a new block comes from the end. The fewer places an event writes to, the less there is to
// rewind.
#include "heap.h"

#include <string.h>

enum { header_bytes = 8, page_bytes = 65536, largest_small = 256, size_classes = 160, largest_block = 1 << 30 };

typedef struct Header {
    uint32_t size;
    union {
        struct Header* next_free;
        uint32_t note;
    };
} Header;

extern char __heap_base;
static char* end = &__heap_base;
static char* end_of_image;
static Header* free_blocks[size_classes];

// Small sizes go in steps of 8 bytes, and each doubling above them in four steps. Rounds `size` up to its class.
static unsigned class_of(size_t* size) {
    if (*size <= largest_small) {
        *size = (*size + 7) & ~7U;
        return *size / 8;
    }
    const unsigned shift = 29 - __builtin_clz(*size - 1);
    const unsigned quarters = ((*size - 1) >> shift) + 1;
    *size = quarters << shift;
    return largest_small / 8 + 4 * (shift - 6) + quarters - 4;
}

// It never fails: the machine traps when its memory is used up, so that a script cannot catch that.
void* malloc(size_t size) {
    if (size > largest_block) size = largest_block;
    Header** const list = &free_blocks[class_of(&size)];
    Header* block = *list;
    if (block != NULL) {
        *list = block->next_free;
        return block + 1;
    }
    block = (Header*)end;
    end += header_bytes + size;
    const size_t pages = ((uintptr_t)end + page_bytes - 1) / page_bytes;
    if (pages > __builtin_wasm_memory_size(0)) __builtin_wasm_memory_grow(0, pages - __builtin_wasm_memory_size(0));
    block->size = size;
    return block + 1;
}

void free(void* memory) {
    if (memory == NULL || is_of_image(memory)) return;
    Header* const block = (Header*)memory - 1;
    size_t size = block->size;
    Header** const list = &free_blocks[class_of(&size)];
    block->next_free = *list;
    *list = block;
}

size_t malloc_usable_size(void* memory) {
    return memory == NULL ? 0 : ((Header*)memory - 1)->size;
}

void* realloc(void* memory, size_t size) {
    const size_t had = malloc_usable_size(memory);
    if (memory != NULL && size <= had) return memory;
    void* const larger = malloc(size);
    memcpy(larger, memory, had);
    free(memory);
    return larger;
}

// The holes that loading has left are scattered. Without them, an event's blocks lie side by side.
char* settle_heap(void) {
    memset(free_blocks, 0, sizeof free_blocks);
    return end_of_image = end;
}

int is_of_image(const void* block) {
    return (const char*)block <= end_of_image;
}

uint32_t* note_of(void* block) {
    return &((Header*)block - 1)->note;
}
