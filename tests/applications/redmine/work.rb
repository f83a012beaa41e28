# usage: work.rb URL...     (in Redmine's directory)
#
# Migrates Redmine into an empty database. Eight clients, spread over the URLs, then use its API and its pages: they add
# subtasks to one issue, comment, log time and search. Fails on any error, and if the tree of issues is broken afterwards.
CLIENTS = 8
ROUNDS = 8
URLS = ARGV.dup

ENV.update("RAILS_ENV" => "production", "DATABASE_URL" => URLS[0], "SECRET_KEY_BASE" => "x" * 64, "REDMINE_LANG" => "en")
["db:migrate", "redmine:load_default_data"].each { |task| system("bin/rake", task, out: File::NULL, exception: true) }
require "./config/environment"
Rails.application.eager_load!

Setting.rest_api_enabled = "1"
Setting.notified_events = []
admin = User.find_by!(login: "admin")
admin.update!(must_change_passwd: false)
KEY = admin.api_key
project = Project.create!(name: "Box office", identifier: "box-office")
parent = Issue.create!(project: project, tracker: Tracker.first, author: admin, subject: "Überweisung fehlt")

def request(verb, path, **body)
  browser = ActionDispatch::Integration::Session.new(Rails.application)
  options = body.empty? ? {} : {params: body, as: :json}
  status = browser.process(verb, path, headers: {"X-Redmine-API-Key" => KEY}, **options)
  raise "#{verb} #{path} gave HTTP #{status}" unless status < 300
  JSON.parse(browser.response.body) if path.include?(".json") && status != 204
end

def work(number, parent)
  ROUNDS.times do |round|
    subtask = {project_id: "box-office", subject: "Refund #{number}.#{round}", parent_issue_id: parent}
    id = request(:post, "/issues.json", issue: subtask)["issue"]["id"]
    request(:post, "/time_entries.json", time_entry: {issue_id: id, hours: 1, activity_id: TimeEntryActivity.first.id})
    request(:get, "/issues/#{id}")
    request(:get, "/projects/box-office/issues?set_filter=1&group_by=tracker&t[]=spent_hours")
    own = request(:post, "/issues.json", issue: {project_id: "box-office", subject: "Call back"})["issue"]["id"]
    request(:put, "/issues/#{own}.json", issue: {notes: "No answer", done_ratio: 50})
    raise "the search missed" unless request(:get, "/search.json?q=%C3%BCberweisung")["total_count"] == 1
  end
  request(:get, "/projects/box-office/activity")
end

ActiveRecord::Base.connection_pool.disconnect!
began = Time.now
CLIENTS.times do |number|
  fork do
    ActiveRecord::Base.establish_connection(URLS[number % URLS.size])
    work(number, parent.id)
  end
end
failed = Process.waitall.count { |_, status| !status.success? }
puts format("redmine: %.1f subtasks a second", CLIENTS * ROUNDS / (Time.now - began))
abort File.foreach("instances/default/log/production.log").grep(/PG::|Error/).first(10).join if failed > 0

bounds = Issue.where(root_id: parent.id).pluck(:lft, :rgt).flatten.sort
raise "the tree of issues is broken" unless bounds == (1..2 * (CLIENTS * ROUNDS + 1)).to_a
raise "time was lost" unless parent.reload.total_spent_hours == CLIENTS * ROUNDS
