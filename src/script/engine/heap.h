// What the engine's malloc offers beyond the C library's.
#pragma once

#include <stdint.h>

// Every block so far becomes part of the image, and is never used for anything else. Returns their end.
char* settle_heap(void);
int is_of_image(const void* block);
// A word that the block's owner may use. It is even in a new block.
uint32_t* note_of(void* block);
