#include "script/sharing.hpp"

#include <ranges>

#include "script/digest.hpp"
#include "script/errors.hpp"

namespace tandem::script {
namespace {

constexpr std::size_t fuel_for_a_node = 30;
constexpr std::string_view unnamed_object =
    "ctx.state shares an object that it can reach only through an iterator, a bound function, a promise or the like, "
    "so a replay could not find it again. Keep it in a variable";

[[noreturn]] void stray() {
    throw std::invalid_argument("it no longer has the objects that it shares with the process");
}

// The others are looked into by `parts_of`, whose labels are names wherever there are any.
bool goes_by_places(std::uint32_t kind) {
    return kind == engine_array || kind == engine_map || kind == engine_set;
}

Value parts_of(const Engine& engine, Value holder) {
    return engine(tandem_engine_parts_of, holder, 0, INT32_MAX, /*opens_image=*/0);
}

std::vector<Value> keys_in(const Contents& object) {
    std::vector<Value> keys;
    for (std::size_t place = 0; place < object.parts.size(); place += 2) keys.push_back(object.parts[place]);
    return keys;
}

}  // namespace

void Sharing::follow_ways(ItemReader& in, Value use) {
    Value holder = undefined;
    std::vector<Value> parts;
    std::size_t next = 0;  // The ways into one holder come in the order of its parts.
    for (std::size_t left = in.number(); left > 0; --left) {
        const std::size_t number = in.number();
        if (number > numbered_.size()) throw Malformed();
        const Value its_holder = number == 0 ? use : numbered_[number - 1];
        const bool has_places = goes_by_places(engine_.kind_of(its_holder));
        if (std::exchange(holder, its_holder) != its_holder)
            parts = Contents(engine_, has_places ? holder : parts_of(engine_, holder)).parts;
        Value label = in.item();
        if (has_tag(label, engine_tag_name))
            label = engine_(tandem_engine_string_of_name, static_cast<EngineName>(label));
        Value object = undefined;
        if (has_places && has_tag(label, engine_tag_int) && static_cast<std::uint32_t>(label) < parts.size())
            object = parts[static_cast<std::uint32_t>(label)];
        for (std::size_t tried = 0; !has_places && object == undefined && tried < parts.size(); tried += 2, next += 2) {
            next %= parts.size();
            if (engine_(tandem_engine_is_same, parts[next], label) != 0) object = parts[next + 1];
        }
        if (!is_object(object)) stray();
        numbered_.push_back(object);
    }
}

Value Sharing::replay(std::string_view exchange, Value use, bool is_rehearsal) {
    ItemReader in(engine_, program_.to_bigint, exchange, numbered_);
    follow_ways(in, use);
    for (std::size_t left = in.number(); left > 0; --left) {
        if (const auto kind = static_cast<std::uint32_t>(in.number()); kind != engine_other) {
            numbered_.push_back(make_empty(engine_, kind, kind >= engine_typed_array ? in.number() : 0));
            continue;
        }
        const std::string name(in.text());
        const std::uint64_t hash = in.number();
        const Value constant = numbered_.emplace_back(program_.constants.find(name));
        if (constant == undefined || (is_rehearsal && Digest(program_, engine_).hash_of_whole(constant) != hash))
            throw std::invalid_argument("the process gave it the constant " + name + ", which has changed");
    }
    for (std::size_t left = in.number(); left > 0; --left) {
        const Value object = in.object();
        if (!apply(engine_, in.edit(), object)) stray();
    }
    return engine_.keep(in.item());
}

Sharing::Node& Sharing::add_node(Value object) {
    engine_.burn(fuel_for_a_node);
    Node& node = nodes_.emplace_back(Node{engine_.keep(object)});
    nodes_by_object_.emplace(object, &node);
    node.is_constant = program_.constants.name_of(object) != nullptr;
    if (node.is_constant) return node;
    const bool is_data = engine_.kind_of(object) >= engine_object;
    if (is_data) node.contents = Contents(engine_, object);
    node.is_opaque = !is_data || engine_(tandem_engine_hides_some, object) != 0;
    node.hides_objects = !is_data || (node.is_opaque && engine_(tandem_engine_private_field_of, object) != 0);
    return node;
}

Sharing::Node* Sharing::find_node(Value object) const {
    const auto found = is_object(object) ? nodes_by_object_.find(object) : nodes_by_object_.end();
    return found == nodes_by_object_.end() ? nullptr : found->second;
}

bool Sharing::rejoin(Objects& objects, std::int64_t handler, const std::function<void()>& load_process) {
    const NotesAtPath held = objects.let_go(handler);
    for (const auto& [number, id] : held.ids) {
        if (number >= numbered_.size() || find_node(numbered_[number]) != nullptr) stray();
        add_node(numbered_[number]).number = number;
    }
    if (nodes_.empty()) return false;
    objects.take_back(held.ids, &numbered_);
    load_process();
    exchanges_.emplace_back();
    for (std::size_t place = 0; place < held.objects.size(); ++place) {
        Node& node = nodes_.at(place);
        node.is_own = held.objects[place] != 0;
        if (node.is_own) keep_added_fields(node, held.orders.at(held.objects[place] - 1));
    }
    for (std::size_t place = held.ids.size(); place < nodes_.size(); ++place)
        look_into(&nodes_[place], nodes_[place].object);
    record_changes(/*has_watched_opaque=*/false);
    return true;
}

// The keys of the handler's own objects, as it begins to wait. They tell a field that a deploy adds to its code from
// one that another event deletes. An object with many keys is a dictionary, which no code spells out.
NotesAtPath Sharing::list_keys(const std::vector<std::pair<std::uint32_t, Value>>& held) const {
    constexpr std::size_t most_keys = 100;
    NotesAtPath notes;
    std::map<std::vector<Value>, std::uint32_t> lists;
    for (std::size_t place = 0; place < held.size(); ++place) {
        const Node& node = *find_node(held[place].second);
        if (!node.is_own || node.contents.kind != engine_object || node.contents.parts.size() > 2 * most_keys) continue;
        const auto [list, is_new] = lists.try_emplace(keys_in(node.contents), lists.size() + 1);
        notes.objects.resize(place);
        notes.objects.push_back(list->second);
        if (!is_new) continue;
        std::vector<std::string>& names = notes.orders.emplace_back();
        for (const Value key : list->first) names.push_back(name_of(engine_, static_cast<EngineName>(key)));
    }
    return notes;
}

// The object has just been filled from the process, which lacks such a field unless the deploy gave it a default.
void Sharing::keep_added_fields(Node& node, const std::vector<std::string>& earlier_keys) {
    const std::vector<Value>& replayed = node.contents.parts;
    if (node.contents.kind != engine_object || replayed.size() <= 2 * earlier_keys.size()) return;
    const Contents filled(engine_, node.object);
    const std::vector<Value> filled_keys = keys_in(filled);
    Edit edit{.traits = filled.traits};
    std::size_t kept_keys = 0;
    for (std::size_t place = 0; place < replayed.size(); place += 2) {
        if (std::ranges::count(earlier_keys, name_of(engine_, static_cast<EngineName>(replayed[place]))) != 0) {
            ++kept_keys;
        } else if (std::ranges::count(filled_keys, replayed[place]) == 0) {
            edit.added.insert(edit.added.end(), {replayed[place], replayed[place + 1]});
        }
    }
    // A key that is now spelled in another way must not count twice.
    if (kept_keys != earlier_keys.size() || !apply(engine_, edit, node.object)) return;
    for (std::size_t place = 0; place < edit.added.size(); place += 2)
        add_if_new(&node, edit.added[place], edit.added[place + 1]);
}

// Notes the way to each object that the function can reach, or that the handler has put into one that has a node.
void Sharing::look(Value use) {
    exchanges_.emplace_back();
    const std::size_t known = nodes_.size();
    if (use != undefined) look_into(nullptr, use);
    for (std::size_t place = 0; place < nodes_.size(); ++place) {
        Node& node = nodes_[place];
        const bool has_changed = place < known && node.contents.kind != engine_other &&
                                 !node.contents.is_still_that_of(engine_, node.object);
        if (has_changed) {
            node.contents = Contents(engine_, node.object);
            node.is_opaque = engine_(tandem_engine_hides_some, node.object) != 0;
        }
        if (has_changed || node.hides_objects || place >= known) look_into(&node, node.object);
    }
}

void Sharing::add_if_new(Node* holder, Value label, Value part) {
    const bool is_new = is_object(part) && static_cast<EngineAddress>(part) > program_.end_of_image &&
                        find_node(part) == nullptr && engine_(tandem_engine_is_scratch, part) == 0;
    if (!is_new) return;
    Node& node = add_node(part);
    node.holder = holder;
    node.label = label;
    node.is_own = true;
    exchanges_.back().found.push_back(&node);
}

void Sharing::look_into(Node* holder, Value object) {
    const bool has_places = holder != nullptr && goes_by_places(holder->contents.kind);
    if (has_places || (holder != nullptr && !holder->is_opaque)) {
        const std::vector<Value>& parts = holder->contents.parts;
        for (std::size_t place = 0; place < parts.size(); ++place) {
            if (is_object(parts[place]))
                add_if_new(holder, has_places ? tagged(engine_tag_int, place) : parts[place - 1], parts[place]);
        }
        return;
    }
    const Value labelled = parts_of(engine_, object);
    const std::vector<Value> parts = Contents(engine_, labelled).parts;
    for (std::size_t place = 0; place < parts.size(); place += 2) add_if_new(holder, parts[place], parts[place + 1]);
    engine_.release(labelled);
}

Watch Sharing::begin_call(Value use) {
    look(use);
    // Plain data may change. What it leads to has nodes too, so only those that hide something need a walk.
    Watch in_reach;
    const auto is_left_out = [&](Value object) {
        Node* const node = find_node(object);
        if (node == nullptr) unnamed_.insert(object);
        return node != nullptr &&
               (!node->is_opaque || std::exchange(node->watched_in, exchanges_.size()) == exchanges_.size());
    };
    in_reach.add_except(engine_, use, is_left_out);
    const Value others = engine_(tandem_engine_new_collection, engine_array);
    for (const Node& node : nodes_) {
        if (node.is_opaque && node.watched_in != exchanges_.size())
            engine_(tandem_engine_add, others, engine_.keep(node.object), undefined);
    }
    in_reach.add_except(engine_, others, is_left_out);
    return in_reach;
}

void Sharing::end_call(Value process) {
    process_ = process;
    record_changes(/*has_watched_opaque=*/true);
}

void Sharing::record_changes(bool has_watched_opaque) {
    std::vector<Value> given;
    for (Node& node : nodes_) {
        if (node.contents.kind == engine_other || (node.is_opaque && has_watched_opaque)) continue;
        if (node.contents.is_still_that_of(engine_, node.object)) continue;
        const Contents earlier = std::exchange(node.contents, Contents(engine_, node.object));
        const Edit& edit =
            exchanges_.back().edits.emplace_back(&node, edit_between(engine_, earlier, node.contents)).second;
        node.is_needed = true;
        given.insert(given.end(), edit.removed.begin(), edit.removed.end());
        given.insert(given.end(), edit.added.begin(), edit.added.end());
    }
    share(std::move(given));
}

void Sharing::hand_over(Value result) {
    exchanges_.back().result = engine_.keep(result);
    share({result});
}

// The handler can now reach these values.
void Sharing::share(std::vector<Value> values) {
    Exchange& exchange = exchanges_.back();
    while (!values.empty()) {
        const Value value = values.back();
        values.pop_back();
        if (!is_object(value)) continue;
        has_had_objects_ = true;
        if (Node* const known = find_node(value)) {
            known->is_needed = true;
            continue;
        }
        if (value == process_)
            throw Trap("ctx.state cannot give its handler the process itself. Return some of its fields");
        if (unnamed_.contains(value)) throw Trap(std::string(unnamed_object));
        Node& node = add_node(value);
        node.is_needed = true;
        exchange.made.push_back(&node);
        if (node.is_constant) continue;
        require_plain(engine_, value, "what ctx.state gives to its handler");
        Contents empty;
        empty.kind = node.contents.kind;
        empty.bytes.resize(node.contents.bytes.size());
        exchange.edits.emplace_back(&node, edit_between(engine_, empty, node.contents));
        values.insert(values.end(), node.contents.parts.rbegin(), node.contents.parts.rend());
    }
}

// Returns those that the handler shares from now on. Nobody else can change the rest, so they need no id.
std::vector<std::pair<std::uint32_t, Value>> Sharing::number_nodes(const Objects& objects) {
    std::vector<Node*> held;
    const auto hold = [&](Node* node) {
        if (node == nullptr || node->contents.kind == engine_other || std::exchange(node->is_held, true)) return;
        held.push_back(node);
        node->is_needed = has_had_objects_ = true;
    };
    for (Node& node : nodes_) {
        if (objects.is_shared(node.object)) hold(&node);
    }
    // NOLINTNEXTLINE(modernize-loop-convert): The list grows.
    for (std::size_t next = 0; next < held.size(); ++next) {
        for (const Value part : held[next]->contents.parts) hold(find_node(part));
    }
    for (Node& node : nodes_ | std::views::reverse) {
        if (node.is_needed && node.holder != nullptr) node.holder->is_needed = true;
    }
    for (Exchange& exchange : exchanges_) {
        std::erase_if(exchange.found, [](const Node* node) { return !node->is_needed; });
        for (const std::vector<Node*>* const list : {&exchange.found, &exchange.made}) {
            for (Node* const node : *list) {
                node->number = numbered_.size();
                numbered_.push_back(node->object);
            }
        }
    }
    std::vector<std::pair<std::uint32_t, Value>> numbered;
    numbered.reserve(held.size());
    for (const Node* const node : held) numbered.emplace_back(node->number.value(), node->object);
    return numbered;
}

std::string Sharing::encode(const Exchange& exchange) const {
    if (exchange.found.empty() && exchange.edits.empty() && !exchange.result) return {};
    ItemWriter out(engine_, [&](Value object) { return nodes_by_object_.at(object)->number.value(); });
    out.number(exchange.found.size());
    for (const Node* const node : exchange.found) {
        out.number(node->holder == nullptr ? 0 : node->holder->number.value() + 1);
        out.item(node->label);
    }
    out.number(exchange.made.size());
    for (const Node* const node : exchange.made) {
        out.number(node->contents.kind);
        if (node->contents.kind >= engine_typed_array) out.number(node->contents.bytes.size());
        if (!node->is_constant) continue;
        out.text(*program_.constants.name_of(node->object));
        out.number(Digest(program_, engine_).hash_of_whole(node->object));
    }
    out.number(exchange.edits.size());
    for (const auto& [node, edit] : exchange.edits) {
        out.number(node->number.value());
        out.edit(edit);
    }
    out.item(exchange.result.value_or(undefined));
    return std::string(out.view());
}

std::vector<std::string> Sharing::save(Objects& objects, std::int64_t handler, Value process) {
    look(undefined);
    objects.survey(process);
    const auto is_lost = [&](Value object) { return find_node(object) == nullptr && objects.is_shared(object); };
    if (std::ranges::count_if(unnamed_, is_lost) != 0) throw Trap(std::string(unnamed_object));
    const std::vector<std::pair<std::uint32_t, Value>> held = number_nodes(objects);
    objects.hold(handler, held, list_keys(held));
    objects.save();
    std::vector<std::string> encoded;
    encoded.reserve(exchanges_.size());
    for (const Exchange& exchange : exchanges_) encoded.push_back(encode(exchange));
    return encoded;
}

}  // namespace tandem::script
