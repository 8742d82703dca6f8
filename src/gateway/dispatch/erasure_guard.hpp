// Keeps what has been erased out of the logs. An input or a service's answer for a name that was ever erased first goes
// to its shard as a *probe*, which has no body. That is enough to answer a repeat. The body follows only if the shard
// has no record of it. journal/guarded-erasures.md has the argument. Does no I/O.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "cluster/map/map.hpp"
#include "protocol/requests.hpp"

namespace tandem {

// What the guard knows of one pending request.
struct Clearance {
    enum class Stage : std::uint8_t { none, probed, cleared };

    GuardCount probed_at = 0;
    Stage stage = Stage::none;
};

class ErasureGuard {
public:
    // As LedgerKeeper::gather_since.
    using Gather = std::function<void(std::uint64_t map_version, OnErasures)>;

    // Without this, a guard that has fallen behind goes on probing for every name.
    void set_gather(Gather gather) { gather_ = std::move(gather); }
    // The maps may come out of order.
    void on_map(const Map& map);

    // False while the cluster has erased nothing, so that no request need be looked at.
    [[nodiscard]] bool is_armed() const { return is_behind_ || !names_.empty(); }
    [[nodiscard]] Edition stamp(Edition of_layout) const { return RequestEdition{of_layout, announced_.count}.pack(); }
    // The probe to send in place of the request, or nothing if that may go itself. It lasts until the next call.
    [[nodiscard]] std::optional<ByteView> probe_for(ByteView request, Clearance& clearance);

    // Whether the answer is one to a probe, and says only that the shard needs the body.
    [[nodiscard]] static bool asks_for_body(const answer::Any& answer, bool is_input);

private:
    [[nodiscard]] bool has_missed_names(const Map& map) const;
    void catch_up();
    [[nodiscard]] bool must_probe(ByteView process, Clearance& clearance) const;
    void put_probe(request::Input input, ByteView notes);

    Gather gather_;
    boost::unordered_flat_set<std::uint64_t> names_;  // Their hashes.
    GuardedNames announced_;
    std::uint64_t version_ = 0;
    bool is_behind_ = false;  // It may lack some names, and so guards all.
    std::uint64_t behind_since_ = 0;
    bool is_gathering_ = false;
    Buffer probe_;
};

}  // namespace tandem
