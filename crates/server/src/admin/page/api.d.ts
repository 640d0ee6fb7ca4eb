// The parts of the admin calls that the page reads. They are defined in api.rs and status.rs.

export interface Calls {
  overview: Overview;
  describe: { tasks: Task[]; more_tasks: number; time: number | null };
  ledger: LedgerRow[];
  "check-task": { address: string; subject: string; ok: boolean; detail: string }[];
}

export interface Overview {
  status: Status;
  read_at?: unknown;
  outlook?: string | null;
  answered_by: number;
  recent: Sample[];
}

export type Sample = Record<
  | "time"
  | "stored"
  | "aggregated"
  | "rejected"
  | "deferred"
  | "pending"
  | "lanes"
  | "lanes_counted"
  | "nodes",
  number
>;

export interface Alarm {
  kind: string;
  meaning: string;
  advice: string;
  detail: string;
  peer: string | null;
  nodes: string[];
  tasks: string[];
  task_count: number;
}

export interface Status {
  role: "leader" | "helper";
  url: string;
  time: number | null;
  healthy: boolean;
  problems: string[];
  alarms: Alarm[];
  notes: string[];
  nodes: NodeStatus[];
  groups: { leader: number | null; kind: string; stage: string }[];
  backlog: { waiting: { reports: number; bytes: number; since: number | null } | null }[];
}

export interface NodeStatus {
  id: number;
  name: string;
  zone: string;
  duty: string;
  url: string;
  admin_url: string;
  error: string | null;
  ready?: boolean;
  version?: string;
  replicas?: { log_bytes: number }[];
  alarms?: unknown[];
  room_bytes?: number | null;
  crashed_before?: number | null;
  holds_refusals?: boolean;
}

export interface Task {
  id: string;
  name: string;
  partner: string | null;
  paused: boolean;
  unconfirmed: boolean;
  fingerprint: string;
  leader_url: string;
  helper_url: string;
  time_precision_secs: number;
  min_batch_size: number;
  starts_at: number | null;
  ends_at: number | null;
}

export interface LedgerRow
  extends Record<"stored" | "aggregated" | "duplicate" | "expired" | "pending", number> {
  start: number;
  state: string;
  rejected: Record<string, number>;
  refused: Record<string, number>;
  lost?: boolean;
  unknown?: boolean;
}
