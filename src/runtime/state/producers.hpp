// What makes inputs exactly-once: the latest number and reply of each producer, and the idempotency keys.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/fifo.hpp"
#include "protocol/requests.hpp"

namespace tandem::runtime {

// One process's producers. The usual case, one producer and no reply, takes no memory beyond this object.
class Producers {
public:
    struct Latest {
        std::uint64_t seq = 0;  // Zero for an unknown producer.
        ByteView reply;
    };

    [[nodiscard]] bool empty() const { return first_seq_ == 0 && !others_; }

    [[nodiscard]] Latest latest(ProducerId producer) const {
        if (first_seq_ != 0 && producer == first_) return {first_seq_, {}};
        return others_ ? latest_of_others(producer) : Latest{};
    }

    void record(ProducerId producer, std::uint64_t seq, ByteView reply) {
        if (first_seq_ != 0 && producer == first_ && reply.empty()) {
            first_seq_ = seq;
        } else {
            record_new_or_replied(producer, seq, reply);
        }
    }

    void forget(ProducerId producer);

    // Empty unless this is the usual case.
    [[nodiscard]] std::optional<ProducerId> only_one() const {
        return first_seq_ != 0 && !others_ ? std::optional(first_) : std::nullopt;
    }

    void save(Buffer& out) const;
    void load(wire::Reader& in);

private:
    struct Other {
        std::uint64_t seq = 0;
        std::string reply;
    };

    [[nodiscard]] Latest latest_of_others(ProducerId producer) const;
    void record_new_or_replied(ProducerId producer, std::uint64_t seq, ByteView reply);

    ProducerId first_{};
    std::uint64_t first_seq_ = 0;
    std::unique_ptr<std::map<ProducerId, Other>> others_;  // Never empty, and never holds `first_`.
};

// A shard's idempotency keys, each with its reply.
class Keys {
public:
    // Null if the key is unused.
    [[nodiscard]] std::string* find(std::string_view process, ProducerId key);
    void add(std::string_view process, ProducerId key, ByteView reply, WallTime now);
    void expire(WallTime now);

    void save(Buffer& out) const;
    void load(wire::Reader& in);

private:
    struct Use {
        wire::Fixed64 hash{};  // Of the process and the key.
        WallTime time;
    };

    boost::unordered_flat_map<wire::Fixed64, std::string> replies_;
    Fifo<Use> oldest_first_;
};

}  // namespace tandem::runtime
