// The output readers and state reads that are open. Each is asked again, from where it was, until it ends. Does no I/O.
#pragma once

#include <map>

#include "client/catalogue.hpp"

namespace tandem::client {

class Queries {
public:
    // Inputs have the ids below this one.
    static constexpr CallId first_id = CallId{1} << 32U;
    using OnState = std::function<void(const to_client::State* state)>;  // Null if the process is not running.

    explicit Queries(Catalogue& catalogue) : catalogue_(catalogue) {}

    CallId follow(std::string_view process, std::optional<std::uint64_t> after, std::uint64_t era,
                  Client::OnRecord on_record);
    CallId read(std::string_view process, OnState on_state);
    void cancel(CallId id);
    [[nodiscard]] bool empty() const { return open_.empty(); }
    [[nodiscard]] bool all_placed() const;  // Whether every reader knows where its stream starts.

    void attach(Outbox& outbox);
    void detach() { outbox_ = nullptr; }

    void on(const to_client::Subscribed& frame);
    void on(const to_client::Reset& frame);
    void on(const to_client::NewEra& frame);
    void on(const to_client::Record& frame);
    void on(const to_client::State& frame);
    void on(const to_client::Failed& frame);

    [[nodiscard]] bool has_retries() const { return !retrying_.empty(); }
    void retry();

private:
    struct Query {
        std::string process;
        std::optional<std::uint64_t> after;
        std::uint64_t era = 0;
        std::shared_ptr<Client::OnRecord> on_record;  // Shared, so that a callback can end its own reader.
        OnState on_state;
        bool was_reset = false;  // Since its last record.
    };

    CallId open(Query query);
    void ask(CallId id, const Query& query);

    Catalogue& catalogue_;
    Outbox* outbox_ = nullptr;
    std::map<CallId, Query> open_;
    std::vector<CallId> retrying_;
    CallId next_id_ = first_id;
};

}  // namespace tandem::client
