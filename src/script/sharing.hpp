// How a waiting handler, which each event replays from its start, has the very same objects as its process.
//
// A replay skips the function of each `ctx.state`, and works on objects of its own. So the journal has an exchange for
// each such call, and for each wait: the way to each object of the handler's that the process came to know, the objects
// that the process handed over, and what it did to either kind. Once the replay has caught up, the process is loaded
// around those objects, and from then on there is one of each.
#pragma once

#include <deque>

#include "script/objects.hpp"
#include "script/watch.hpp"
#include "script/writes.hpp"

namespace tandem::script {

class Sharing {
public:
    Sharing(const Program& program, const Engine& engine, TableObjects& of_tables)
        : program_(program), engine_(engine), of_tables_(of_tables), writes_(program, engine) {}

    // Does to the handler's objects what the exchange records, and returns its result. `use` is the function that is
    // skipped, if any. These two throw std::invalid_argument if the handler no longer has such objects.
    Value replay(std::string_view exchange, Value use, bool is_rehearsal);
    // If the handler shares any objects, this calls `load_process`, and makes an exchange of what other events did.
    bool rejoin(Objects& objects, std::int64_t handler, const std::function<void()>& load_process);

    // Begins an exchange, before the function runs. The Watch covers all that it must not change.
    Watch begin_call(Value use);
    // Of all that the function uses. It comes after `begin_call`, or in a rehearsal before the call's exchange.
    Value digest(Value use, bool is_rehearsal);
    // In a rehearsal, where an event began.
    void forget_digests() { hashed_ = {}; }
    void end_call(Value process);
    // Adds a result to the latest exchange.
    void hand_over(Value result);

    // Saves the process for a handler that goes on waiting. Returns this event's exchanges, and a last one that a
    // replay needs at the point where the event ended. One that has nothing to say is empty.
    std::vector<std::string> save(Objects& objects, std::int64_t handler, Value process);
    // These are for after `save`. runtime/host.ts describes the first two.
    [[nodiscard]] std::vector<std::uint32_t> list_fillings() const;
    [[nodiscard]] Writes::Shared list_shared() const;
    Writes& writes() { return writes_; }
    [[nodiscard]] const std::vector<Value>& numbered() const { return numbered_; }
    [[nodiscard]] bool has_had_objects() const { return has_had_objects_; }
    [[nodiscard]] bool needs_0_7_1() const { return needs_0_7_1_; }

private:
    // An object that the handler can reach. Only the end of the event shows whether the journal needs it.
    struct Node {
        Value object;
        Contents contents;        // As they were when it was last looked at. A function has none.
        Node* holder = nullptr;   // Null for the call's function.
        Value label = undefined;  // Where it lies in that: a place among its contents, or a label of `all_parts_of`.
        std::optional<std::uint32_t> number;
        std::optional<std::size_t> made_in;  // The exchange of this event by which the process has handed it over.
        Node* base = nullptr;                // Of a typed array that is a view of that one.
        Value details = undefined;           // Of a pattern's match, as `details_of_match` gives them.
        std::size_t watched_in = 0;          // The count of exchanges when a Watch last took it.
        std::uint32_t references = 0;        // As the latest call's function began.
        bool is_opaque = false;              // It holds more than its contents,
        bool hides_objects = false;          // and that may change: variables, or #private fields.
        bool is_constant = false;
        bool is_own = false;  // The handler's code makes it in each replay, so a deploy may give it more fields.
        bool is_needed = false;
        bool was_held = false;  // As the event began.
        bool is_held = false;
        bool is_unseen = false;  // A typed array that a replay makes before the handler has it, for a view's sake.
    };
    struct Exchange {
        std::vector<Node*> found;
        std::vector<Node*> made;
        std::vector<std::pair<Node*, Edit>> edits;
        std::optional<Value> result;
    };

    Node& add_node(Value object);
    [[nodiscard]] Node* find_node(Value object) const;
    void look(Value use);
    void look_into(Node* holder, Value object);
    void add_if_new(Node* holder, Value label, Value part);
    [[nodiscard]] NotesAtPath list_keys(const std::vector<std::pair<std::uint32_t, Value>>& held) const;
    void keep_added_fields(const Objects& objects, Node& node, const std::vector<std::string>& earlier_keys);
    Value merge_added(const Objects& objects, Node& holder, Value key, Value own, Value stored);
    void link_views(const Objects& objects);
    void link_view(Value view, Value base);
    void require_own_buffer(Value array) const;
    void record_changes(bool has_watched_opaque);
    void share(std::vector<Value> values);
    void need_briefly_taken();
    std::vector<std::pair<std::uint32_t, Value>> number_nodes(const Objects& objects);
    std::string encode(const Exchange& exchange);
    Value make_again(ItemReader& in, std::uint32_t kind, bool is_rehearsal);
    void follow_ways(ItemReader& in, Value use);

    const Program& program_;
    const Engine& engine_;
    TableObjects& of_tables_;
    Writes writes_;
    std::vector<Value> numbered_;
    // These are of the present event.
    std::deque<Node> nodes_;
    std::unordered_map<Value, Node*> nodes_by_object_;
    std::unordered_set<Value> unnamed_;  // The engine's own walk has found these, and no way that a replay can follow.
    std::unordered_map<Value, std::size_t> walked_;  // Each that a Watch has taken, with the first such exchange.
    std::vector<Exchange> exchanges_;
    // Each that has gained a reference in a call, with the count of exchanges then. Only a survey could tell whose it
    // is.
    std::vector<std::pair<Node*, std::size_t>> taken_;
    Hashed hashed_;
    std::vector<Value> touched_;  // The objects that have changed since those were last compared.
    Value process_ = undefined;
    bool has_had_objects_ = false;
    bool needs_0_7_1_ = false;  // An exchange has something that a module of 0.7.0 cannot read.
};

}  // namespace tandem::script
