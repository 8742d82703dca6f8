// WebAssembly's instructions, as the C from translate.py uses them. Every access is checked, and every write is marked.
// Each function of that C has the machine as `m`, and the depth of its call as `depth`.
#pragma once

#include <string.h>

#include "interface.h"
#include "machine.h"

typedef struct TandemMachine Machine;
typedef uint8_t u8;
typedef uint16_t u16;
typedef uint32_t u32;
typedef uint64_t u64;
typedef int8_t s8;
typedef int16_t s16;
typedef int32_t s32;
typedef int64_t s64;
typedef float f32;
typedef double f64;

typedef struct {
    u32 signature;
    void* function;
} TableEntry;

#define INLINE static inline __attribute__((always_inline))
#define MEMORY ((u8*)(m + 1))
#define REQUIRE(condition, trap) (__builtin_expect(!(condition), 0) ? tandem_machine_trap(m, trap) : (void)0)
#define BURN() REQUIRE(--m->fuel >= 0, machine_out_of_fuel)
#define ENTER() (BURN(), REQUIRE(depth < machine_deepest_call, machine_too_deep))

// The memory has a few bytes to spare at its end, which lets one comparison serve every width.
#define DEFINE_ACCESS(Type)                                    \
    INLINE Type load_##Type(Machine* m, u64 at) {              \
        REQUIRE(at < m->size, machine_out_of_bounds);          \
        Type value;                                            \
        memcpy(&value, MEMORY + at, sizeof value);             \
        return value;                                          \
    }                                                          \
    INLINE void store_##Type(Machine* m, u64 at, Type value) { \
        REQUIRE(at < m->size, machine_out_of_bounds);          \
        m->dirty[at / machine_card_bytes] = 1;                 \
        memcpy(MEMORY + at, &value, sizeof value);             \
    }
DEFINE_ACCESS(u8)
DEFINE_ACCESS(u16)
DEFINE_ACCESS(u32)
DEFINE_ACCESS(u64)
DEFINE_ACCESS(s8)
DEFINE_ACCESS(s16)
DEFINE_ACCESS(s32)
DEFINE_ACCESS(f32)
DEFINE_ACCESS(f64)

static inline void prepare_block(Machine* m, u64 at, u64 size) {
    REQUIRE(at + size <= m->size, machine_out_of_bounds);
    for (u64 card = at / machine_card_bytes; card <= (at + size) / machine_card_bytes; ++card) m->dirty[card] = 1;
    m->fuel -= size / machine_bytes_for_a_unit_of_fuel;
}

static inline void copy_block(Machine* m, u64 to, u64 from, u64 size) {
    REQUIRE(from + size <= m->size, machine_out_of_bounds);
    prepare_block(m, to, size);
    memmove(MEMORY + to, MEMORY + from, size);
}

static inline void fill_block(Machine* m, u64 to, u32 byte, u64 size) {
    prepare_block(m, to, size);
    memset(MEMORY + to, byte, size);
}

#define FIND(table, place, wanted)                                                                      \
    (REQUIRE(place < sizeof table / sizeof *table && table[place].signature == wanted, machine_broken), \
     table[place].function)

#define BITS(From, To, value) \
    (((union {                \
         From from;           \
         To to;               \
     }){.from = value})       \
         .to)
#define DIVIDE(a, operator, b) (REQUIRE(b != 0, machine_broken), a operator b)
// The processor would fault on the lowest number divided by -1.
#define DIVIDE_SIGNED(Type, a, b) ((Type)b == -1 ? 0 - a : DIVIDE((Type)a, /, (Type)b))
#define REMAINDER_SIGNED(Type, a, b) ((Type)b == -1 ? 0 : DIVIDE((Type)a, %, (Type)b))
#define MINIMUM(a, b) (a != a || b != b ? a + b : a == b ? (__builtin_signbit(a) ? a : b) : a < b ? a : b)
#define MAXIMUM(a, b) (a != a || b != b ? a + b : a == b ? (__builtin_signbit(a) ? b : a) : a > b ? a : b)
#define SATURATE(Type, lowest, highest, a) \
    (a != a ? 0 : a <= (f64)lowest ? lowest : a >= (f64)highest ? highest : (Type)a)
#define TO_s32(a) SATURATE(s32, INT32_MIN, INT32_MAX, a)
#define TO_u32(a) SATURATE(u32, 0, UINT32_MAX, a)
#define TO_s64(a) SATURATE(s64, INT64_MIN, INT64_MAX, a)
#define TO_u64(a) SATURATE(u64, 0, UINT64_MAX, a)
