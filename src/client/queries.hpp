// The output readers and state reads that are open. Each is asked again, from where it was, until it ends. Does no I/O.
#pragma once

#include <map>
#include <set>

#include "client/catalogue.hpp"

namespace tandem::client {

class Queries {
public:
    // Inputs have the ids below this one.
    static constexpr CallId first_id = CallId{1} << 32U;
    // Both are null if the process is not running.
    using OnState = std::function<void(const to_client::State* state, const ClientError* error)>;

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

    // A reader whose callback throws stays before that record, and gets nothing until this is called.
    void resume();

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
        bool is_stale = false;   // Its callback threw, so the rest of that stream is passed over.
    };

    CallId open(Query query);
    Query* find_reader(CallId id);  // Null if it has ended, or is stale.
    void ask(CallId id, const Query& query);

    Catalogue& catalogue_;
    Outbox* outbox_ = nullptr;
    std::map<CallId, Query> open_;
    std::vector<CallId> retrying_;
    std::set<CallId> paused_;
    CallId next_id_ = first_id;
};

}  // namespace tandem::client
