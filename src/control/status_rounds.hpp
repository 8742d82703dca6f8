// Gathers what the boxes say of themselves, for requests for the status. No I/O.
//
// A request gets only answers to questions that were sent after it came, so a box that died before it is never counted.
// A busy box may be late with its figures. It is then pinged too, since its control thread answers ahead of other work.
#pragma once

#include <functional>
#include <list>

#include "control/status.hpp"

namespace tandem {

class StatusRounds {
public:
    // Requests that come close together share one.
    struct Round {
        ClusterView view;
        std::vector<std::function<void(std::string)>> askers;
        std::map<BoxId, BoxFigures> figures;
    };

    struct Wiring {
        std::function<void(BoxId, std::uint64_t round)> ask;
        std::function<void(BoxId, Instant stamp)> ping;
        std::function<Instant(BoxId)> answered_ping;  // The latest stamp that it has echoed.
        std::function<void(Round)> finish;
    };

    explicit StatusRounds(Wiring wiring) : wiring_(std::move(wiring)) {}

    void add(ClusterView view, std::function<void(std::string)> asker, Instant now);
    void on_figures(BoxId from, std::uint64_t round, const BoxFigures& figures);
    void on_load(BoxId from, std::uint64_t round, const LoadFigures& load);
    void on_work(BoxId from, std::uint64_t round, const std::string& json);
    // Nothing listens at its port.
    void on_refused(BoxId box);
    // Call it after any of the above, and at the time that it returns.
    Instant tick(Instant now);

private:
    struct OpenRound : Round {
        std::uint64_t number = 0;  // Zero until its questions are sent.
        Instant deadline;
        Instant asked_at;
        std::set<BoxId> awaited;
        bool has_pinged = false;
        bool was_prolonged = false;
    };

    void ask(OpenRound& round, Instant now);
    // Returns when it next needs a look.
    Instant ping_stragglers(OpenRound& round, Instant now) const;
    void finish(OpenRound& round) const;

    Wiring wiring_;
    std::list<OpenRound> rounds_;
    std::uint64_t last_number_ = 0;
    Instant last_asked_at_;
    Instant due_ = Instant::max();
};

}  // namespace tandem
