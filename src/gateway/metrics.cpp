#include "gateway/metrics.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <mutex>

#include "gateway/routes.hpp"

namespace tandem::gateway {
namespace {

class Registry {
public:
    std::shared_ptr<Figures> add() {
        const std::lock_guard lock(mutex_);
        auto figures = std::make_shared<Figures>();
        all_.push_back(figures);
        return figures;
    }

    std::uint64_t total(std::atomic<std::uint64_t> Figures::*figure) {
        const std::lock_guard lock(mutex_);
        std::uint64_t sum = 0;
        for (const auto& entry : all_) {
            if (const auto figures = entry.lock()) sum += (*figures).*figure;
        }
        return sum;
    }

private:
    std::mutex mutex_;
    std::vector<std::weak_ptr<Figures>> all_;
};

Registry& registry() {
    static Registry of_this_host;
    return of_this_host;
}

std::string label(std::string_view name, std::string_view value) {
    std::string escaped(value);
    boost::replace_all(escaped, "\\", "\\\\");
    boost::replace_all(escaped, "\"", "\\\"");
    boost::replace_all(escaped, "\n", "\\n");
    return fmt::format("{}=\"{}\"", name, escaped);
}

class Exposition {
public:
    // By Prometheus's convention, a name that ends in _total is a counter's.
    void begin(std::string_view name, std::string_view help) {
        name_ = name;
        text_ += fmt::format("# HELP tandem_{0} {1}\n# TYPE tandem_{0} {2}\n", name, help,
                             name.ends_with("_total") ? "counter" : "gauge");
    }
    void add(double value, std::string_view labels = {}) {
        text_ += labels.empty() ? fmt::format("tandem_{} {}\n", name_, value)
                                : fmt::format("tandem_{}{{{}}} {}\n", name_, labels, value);
    }
    [[nodiscard]] const std::string& text() const { return text_; }

private:
    std::string_view name_;
    std::string text_;
};

void add_gateway_figures(Exposition& out, std::string_view box) {
    const auto add = [&](std::string_view name, std::string_view help, std::atomic<std::uint64_t> Figures::*figure) {
        out.begin(name, help);
        out.add(static_cast<double>(registry().total(figure)), label("box", box));
    };
    add("gateway_connections", "Open client connections.", &Figures::connections);
    add("gateway_subscriptions", "Subscriptions to outputs, each shared by its readers.", &Figures::subscriptions);
    add("gateway_pending_requests", "Requests that no shard has answered yet.", &Figures::pending_calls);
    add("gateway_resends_total", "Requests sent to a shard again.", &Figures::resends);
    add("gateway_refusals_total", "Client requests and inputs turned down by the gateway.", &Figures::refusals);
}

}  // namespace

std::shared_ptr<Figures> register_figures() {
    return registry().add();
}

void get_metrics(Exchange& exchange) {
    const BoxConfig& config = exchange.services.config;
    Exposition out;
    add_gateway_figures(out, config.boxes.at(config.self).name);
    exchange.reply.send({.body = out.text(), .content_type = "text/plain; version=0.0.4; charset=utf-8"});
}

}  // namespace tandem::gateway
