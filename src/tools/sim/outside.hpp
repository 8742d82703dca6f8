// Simulated outside services, as one gateway reaches them. Requests and replies stay encoded messages.
#pragma once

#include "gateway/dispatch/outside.hpp"
#include "module/module.hpp"
#include "tools/sim/options.hpp"

namespace tandem::sim {

class SimOutside final : public Outside {
public:
    SimOutside(World& world, const Options& options, Thread& gateway)
        : world_(world), options_(options), gateway_(gateway) {}

    std::vector<std::string> declared_services() override {
        std::vector<std::string> names;
        if (!options_.module) return names;
        for (const schema::Service& service : options_.module->schema().services()) names.push_back(service.name);
        return names;
    }

    void attempt(const std::shared_ptr<const ServicePlace>& place, const ServiceCall& call, Instant /*start_by*/,
                 std::function<void(CallOutcome)> done) override {
        const auto service = options_.services.find(place->name);
        const ServiceAnswer answer = service == options_.services.end() ? ServiceAnswer{} : service->second(call);
        gateway_.post(world_.now() + answer.takes, [done = std::move(done), answer] { done(answer.outcome); });
    }

    std::string type_of(const ServiceCall& call) override {
        const auto find_in = [&](const std::shared_ptr<const Module>& module) {
            return module ? module->schema().find_message(schema::fingerprint_in(call.request)) : nullptr;
        };
        const schema::Message* type = find_in(options_.module);
        for (const auto& [hash, module] : options_.modules_to_deploy) type = type != nullptr ? type : find_in(module);
        return type == nullptr ? "" : type->name;
    }

    std::optional<Reply> read_reply(const ServiceCall& /*call*/, std::string_view /*asker*/, ByteView text,
                                    ModuleHash /*module*/) override {
        return Reply{std::string(text)};
    }

private:
    World& world_;
    const Options& options_;
    Thread& gateway_;
};

}  // namespace tandem::sim
