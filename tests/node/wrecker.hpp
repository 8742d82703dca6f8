// The messages of a process that fails on request.
#pragma once

#include <tandem/tandem.hpp>

enum class Way : std::uint8_t {
    none,
    throws,
    bad_access,
    divides,
    aborts,
    recurses,
    loops,
    allocates,
    grows,
    borrows_48_mib,
    borrows_96_mib,
    reads_far,
    writes_far,
    overruns,
    reads_unset_stack,
    reads_unset_heap,
};

struct Wreck {
    Way way = Way::none;
};
TANDEM_FIELDS(Wreck, way)

struct Survived {
    std::int64_t events = 0;
};
TANDEM_FIELDS(Survived, events)
