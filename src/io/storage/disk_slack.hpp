// Gives a lane's bulk work what its journal leaves of the disk. The rate falls with each slow write of the journal, and
// grows while they are quick, so it also follows other users of the disk and the disk's own slow spells. It never falls
// to nothing, so all work ends (journal/falling-behind.md). No I/O. Every call may come from any thread.
#pragma once

#include <array>
#include <mutex>

#include "protocol/store.hpp"

namespace tandem::storage {

class DiskSlack {
public:
    // Around each write of the journal, with its mark.
    void begin_write(Instant now);
    void end_write(std::uint64_t bytes, Instant now);
    // However slow the disk is, bulk work gets so many bytes for each one that the journal writes.
    void set_least_share(double share);

    // Zero if a piece of work may start now. Otherwise how long to rest before asking again.
    Duration rest_before_piece(Urgency urgency, Instant now);
    void note_piece(std::uint64_t bytes);

private:
    static constexpr double highest_rate = 400;  // Rates are in MB a second, which is bytes a microsecond.

    void learn_usual_time(Duration took, Instant now);
    void earn(double bytes);

    std::mutex mutex_;
    bool is_writing_ = false;
    Instant write_began_;
    Instant write_ended_;

    // The usual time of a write is what nine in ten kept to, in the best run of them in this minute or the last.
    std::array<Duration, 32> run_{};
    std::size_t writes_ = 0;
    Duration best_of_this_minute_ = Duration::max();
    Duration usual_time_{};
    Instant minute_ends_;

    double rate_ = highest_rate;
    double least_share_ = 0;
    double allowance_ = 0;  // In bytes. A piece may overdraw it.
    Instant earned_at_;
};

}  // namespace tandem::storage
