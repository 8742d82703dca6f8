#include "query/part.hpp"

namespace tandem::query {

void write_failed_part(const Failure& failure, Buffer& out) {
    wire::put(out, wire::encode(PartHead{failure.fault(), failure.what()}));
}

void Part::write(Buffer& out) {
    wire::put(out, wire::encode(PartHead{.waiting = waiting_, .bytes = bytes()}));
    plan_.is_grouped ? groups_.write(out) : rows_.write(out);
}

}  // namespace tandem::query
