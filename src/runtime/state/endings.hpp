// Which of a shard's processes have just ended, and who has been told. Names are kept as hashes, for 60 to 90 s.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/wire.hpp"

namespace tandem::runtime {

class Endings {
public:
    static constexpr std::uint8_t sweeps_kept = 2;

    void note_ended(std::string_view process);
    void note_told(std::string_view process, std::string_view watcher);
    void forget_told(std::string_view process, std::string_view watcher);
    // Whether a life of the process has just ended, and the watcher has not been told of that one.
    [[nodiscard]] bool is_news(std::string_view process, std::string_view watcher) const;

    // Called at each sweep. Those are counted, and not the time, so that a blackout expires nothing.
    void expire();
    [[nodiscard]] bool empty() const { return marks_.empty(); }

    void save(Buffer& out) const;
    void load(wire::Reader& in);
    // Adds another shard's. Of two marks for one name, the later counts.
    void absorb(wire::Reader& in);

private:
    struct Mark {
        std::uint32_t life = 0;  // Tells one ending of a process from the next.
        std::uint8_t sweeps_seen = 0;
    };
    struct SavedMark {
        wire::Fixed64 key{};
        Mark mark;
    };

    boost::unordered_flat_map<std::uint64_t, Mark> marks_;  // By the hash of a process, or of a process and a watcher.
};

}  // namespace tandem::runtime
