import type { ActorTask } from "./task.js";

/** Keeps one step's success from giving a task's tries back while another may be about to kill the host again. It lasts for one run. */
export class Suspicion {
  readonly #task: ActorTask;
  /** The run is not the task's first try, so each step is saved as a suspect before its code starts. */
  #notesSteps: boolean;
  /** The suspects when a step first finished. Later ones do not count, or steps that overlap would never clear the task. */
  #awaited: string[] | undefined;

  constructor(task: ActorTask) {
    this.#task = task;
    this.#notesSteps = task.record.tries > 1;
    if (!this.#notesSteps) task.record.suspects = [];
  }

  /** Precedes the Save that a step's try waits for. */
  suspect(step: string): void {
    const { suspects } = this.#task.record;
    if (!this.#notesSteps || suspects.includes(this.#idOf(step))) return;
    suspects.push(this.#idOf(step));
    this.#task.change();
  }

  /** Follows the end of a step's try. Its caller saves the task's record. */
  clear(step: string): void {
    const { suspects } = this.#task.record;
    const at = suspects.length > 0 ? suspects.indexOf(this.#idOf(step)) : -1;
    if (at >= 0) suspects.splice(at, 1);
  }

  /** Is called when a step has finished. */
  noteProgress(): void {
    const { record } = this.#task;
    this.#awaited ??= [...record.suspects];
    while (this.#awaited.length > 0 && !record.suspects.includes(this.#awaited[0] as string)) this.#awaited.shift();
    record.error = undefined;
    if (this.#awaited.length === 0) Object.assign(record, { tries: 1, ranAt: 0n, probation: 0n });
  }

  /** Is called when the task's function has returned, or has outlived its probation. */
  acquit(): void {
    [this.#task.record.suspects, this.#notesSteps] = [[], false];
    if (this.#awaited?.length) this.noteProgress();
  }

  #idOf(step: string): string {
    return this.#task.keyOf(step).slice(0, 8);
  }
}
